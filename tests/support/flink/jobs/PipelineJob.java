import java.util.concurrent.locks.LockSupport;
import org.apache.flink.api.common.eventtime.WatermarkStrategy;
import org.apache.flink.api.common.functions.*;
import org.apache.flink.api.common.state.*;
import org.apache.flink.api.common.typeinfo.Types;
import org.apache.flink.streaming.api.datastream.DataStream;
import org.apache.flink.streaming.api.environment.StreamExecutionEnvironment;

/**
 * A source and a sequence of stages that sleep, each an unchained vertex in its own slot sharing group.
 * Arguments: jobName trafficPath stage..., where a stage is name:partitioning:parallelism:costMicros:maxRate.
 */
public class PipelineJob {
    private static final long KEY_COUNT = 5000;

    /** With maxRate above 0, all subtasks together accept at most that many records/s, like a saturated database. */
    public static class Stage extends RichMapFunction<Long, Long> {
        private static final long MIN_SLEEP_NANOS = 10_000_000;
        private final boolean isKeyed;
        private final long costMicros;
        private final long maxRate;
        private transient ValueState<Long> lastEventIndex;
        private transient long costNanos;
        private transient long pendingSleepNanos;

        Stage(boolean isKeyed, long costMicros, long maxRate) {
            this.isKeyed = isKeyed;
            this.costMicros = costMicros;
            this.maxRate = maxRate;
        }

        public void open(OpenContext context) {
            int parallelism = getRuntimeContext().getTaskInfo().getNumberOfParallelSubtasks();
            costNanos = Math.max(costMicros * 1000, maxRate == 0 ? 0 : parallelism * 1_000_000_000L / maxRate);
            if (isKeyed) lastEventIndex = getRuntimeContext().getState(new ValueStateDescriptor<>("last", Types.LONG));
        }

        public Long map(Long eventIndex) throws Exception {
            long startNanos = System.nanoTime();
            if (isKeyed) lastEventIndex.update(eventIndex);
            pendingSleepNanos += costNanos;
            if (pendingSleepNanos >= MIN_SLEEP_NANOS) LockSupport.parkNanos(pendingSleepNanos);
            // Oversleeping shortens the next sleep, so the mean cost is the same on a busy machine.
            pendingSleepNanos -= System.nanoTime() - startNanos;
            return eventIndex;
        }
    }

    public static void main(String[] args) throws Exception {
        var environment = StreamExecutionEnvironment.getExecutionEnvironment().disableOperatorChaining();
        DataStream<Long> stream = environment
                .fromSource(new WallClockSource(args[1], 50), WatermarkStrategy.noWatermarks(), "events", Types.LONG)
                .setParallelism(1).setMaxParallelism(1);
        for (int index = 2; index < args.length; index++) {
            String[] fields = args[index].split(":");
            DataStream<Long> input = switch (fields[1]) {
                case "hash" -> stream.keyBy(eventIndex -> eventIndex % KEY_COUNT, Types.LONG);
                case "forward" -> stream.forward();
                case "rebalance" -> stream.rebalance();
                default -> throw new IllegalArgumentException("unknown partitioning " + fields[1]);
            };
            var stage = new Stage(fields[1].equals("hash"), Long.parseLong(fields[3]), Long.parseLong(fields[4]));
            stream = input.map(stage).name(fields[0]).slotSharingGroup(fields[0])
                    .setParallelism(Integer.parseInt(fields[2])).setMaxParallelism(720);
        }
        environment.execute(args[0]);
    }
}
