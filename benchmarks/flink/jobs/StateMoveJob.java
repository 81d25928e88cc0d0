import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.locks.LockSupport;
import org.apache.flink.api.common.eventtime.WatermarkStrategy;
import org.apache.flink.api.common.functions.*;
import org.apache.flink.api.common.state.*;
import org.apache.flink.api.common.typeinfo.Types;
import org.apache.flink.api.java.tuple.Tuple2;
import org.apache.flink.streaming.api.environment.StreamExecutionEnvironment;
import org.apache.flink.streaming.api.functions.sink.v2.DiscardingSink;

/** The job of state-move.toml. Arguments: trafficPath parallelism keyCount payloadBytes updateBytes costMicros. */
public class StateMoveJob {
    /** The first keyCount events create every key; later keys have a density proportional to key^-0.8. */
    public static class EventGenerator implements MapFunction<Long, Tuple2<Long, byte[]>> {
        /** With 8 bytes for the key and 4 for the array length, a serialized event has 100 bytes. */
        private final byte[] padding = new byte[88];
        private final long keyCount;

        EventGenerator(long keyCount) { this.keyCount = keyCount; }

        public Tuple2<Long, byte[]> map(Long eventIndex) {
            if (eventIndex < keyCount) return Tuple2.of(eventIndex + 1, padding);
            double root = 1 + ThreadLocalRandom.current().nextDouble() * (Math.pow(keyCount + 1, 0.2) - 1);
            return Tuple2.of((long) Math.pow(root, 5), padding);
        }
    }

    /** Keeps the counter apart from the payload, so RocksDB rewrites the payload only if updateBytes is above 0. */
    public static class StateUpdater extends RichMapFunction<Tuple2<Long, byte[]>, Long> {
        private static final long MIN_SLEEP_NANOS = 2_000_000;
        private final int payloadBytes;
        private final int updateBytes;
        private final long costNanos;
        private transient ValueState<Long> counterState;
        private transient ValueState<byte[]> payloadState;
        private transient long pendingSleepNanos;
        private transient long lastRecordMillis;

        StateUpdater(int payloadBytes, int updateBytes, long costMicros) {
            this.payloadBytes = payloadBytes;
            this.updateBytes = updateBytes;
            this.costNanos = costMicros * 1000;
        }

        public void open(OpenContext context) {
            counterState = getRuntimeContext().getState(new ValueStateDescriptor<>("counter", Types.LONG));
            payloadState = getRuntimeContext().getState(new ValueStateDescriptor<>("payload", byte[].class));
        }

        public Long map(Tuple2<Long, byte[]> event) throws Exception {
            Long previousCount = counterState.value();
            long eventCount = previousCount == null ? 1 : previousCount + 1;
            counterState.update(eventCount);
            byte[] payload = previousCount == null ? new byte[payloadBytes] : payloadState.value();
            byte[] update = new byte[previousCount == null ? payloadBytes : updateBytes];
            if (update.length > 0) {
                ThreadLocalRandom.current().nextBytes(update);
                System.arraycopy(update, 0, payload, 0, update.length);
                payloadState.update(payload);
            }
            pendingSleepNanos += costNanos;
            if (pendingSleepNanos >= MIN_SLEEP_NANOS) {
                long startNanos = System.nanoTime();
                LockSupport.parkNanos(pendingSleepNanos);
                pendingSleepNanos -= System.nanoTime() - startNanos;
            }
            if (lastRecordMillis == 0) System.out.println("FIRST_RECORD " + System.currentTimeMillis());
            lastRecordMillis = System.currentTimeMillis();
            return eventCount + payload[(int) (eventCount % payloadBytes)];
        }

        public void close() { System.out.println("LAST_RECORD " + lastRecordMillis); }
    }

    public static void main(String[] args) throws Exception {
        var environment = StreamExecutionEnvironment.getExecutionEnvironment().setParallelism(Integer.parseInt(args[1]));
        environment.fromSource(new WallClockSource(args[0], 5), WatermarkStrategy.noWatermarks(), "events", Types.LONG)
                .setParallelism(1)
                .map(new EventGenerator(Long.parseLong(args[2]))).setParallelism(1)
                .keyBy(event -> event.f0, Types.LONG)
                .map(new StateUpdater(Integer.parseInt(args[3]), Integer.parseInt(args[4]), Long.parseLong(args[5])))
                .name("keyed")
                .sinkTo(new DiscardingSink<>());
        environment.execute("state-move");
    }
}
