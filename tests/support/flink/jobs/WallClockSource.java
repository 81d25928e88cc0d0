import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.*;
import java.util.*;
import java.util.concurrent.*;
import org.apache.flink.api.connector.source.*;
import org.apache.flink.core.io.*;

/**
 * Emits consecutive event indexes from one split as they arrive in wall-clock time, so a backlog builds while the
 * job is down. The traffic file holds "startMillis eventCountAtStart eventsPerSecond" and may be replaced at any time.
 */
public class WallClockSource implements Source<Long, WallClockSource.Split, WallClockSource.Split> {
    /** The enumerator's nextIndex once the split has been assigned to a reader. */
    private static final long ASSIGNED = -1;
    private static final long RELOAD_INTERVAL_MILLIS = 100;

    private final String trafficPath;
    private final long pollIntervalMillis;

    public WallClockSource(String trafficPath, long pollIntervalMillis) {
        this.trafficPath = trafficPath;
        this.pollIntervalMillis = pollIntervalMillis;
    }

    public record Split(long nextIndex) implements SourceSplit {
        public String splitId() { return "0"; }
    }

    private static class SplitSerializer implements SimpleVersionedSerializer<Split> {
        public int getVersion() { return 1; }
        public byte[] serialize(Split split) { return ByteBuffer.allocate(8).putLong(split.nextIndex).array(); }
        public Split deserialize(int version, byte[] bytes) { return new Split(ByteBuffer.wrap(bytes).getLong()); }
    }

    public Boundedness getBoundedness() { return Boundedness.CONTINUOUS_UNBOUNDED; }
    public SimpleVersionedSerializer<Split> getSplitSerializer() { return new SplitSerializer(); }
    public SimpleVersionedSerializer<Split> getEnumeratorCheckpointSerializer() { return new SplitSerializer(); }

    public SplitEnumerator<Split, Split> createEnumerator(SplitEnumeratorContext<Split> context) {
        return restoreEnumerator(context, new Split(0));
    }

    public SplitEnumerator<Split, Split> restoreEnumerator(SplitEnumeratorContext<Split> context, Split state) {
        return new SplitEnumerator<>() {
            private Split unassignedSplit = state;

            public void addReader(int subtaskIndex) {
                if (unassignedSplit.nextIndex != ASSIGNED) {
                    context.assignSplit(unassignedSplit, subtaskIndex);
                    unassignedSplit = new Split(ASSIGNED);
                }
            }
            public void addSplitsBack(List<Split> splits, int subtaskIndex) {
                if (!splits.isEmpty()) unassignedSplit = splits.get(0);
            }
            public Split snapshotState(long checkpointId) { return unassignedSplit; }
            public void handleSplitRequest(int subtaskIndex, String hostname) {}
            public void start() {}
            public void close() {}
        };
    }

    public SourceReader<Long, Split> createReader(SourceReaderContext context) {
        return new SourceReader<>() {
            /** Negative while this reader has no split. */
            private volatile long nextIndex = -1;
            private long[] traffic;
            private long reloadMillis;

            private synchronized long getArrivedCount() {
                long nowMillis = System.currentTimeMillis();
                if (nowMillis >= reloadMillis) {
                    try {
                        String[] fields = Files.readString(Path.of(trafficPath)).split(" ");
                        traffic = Arrays.stream(fields).mapToLong(Long::parseLong).toArray();
                    } catch (IOException error) {
                        throw new UncheckedIOException(error);
                    }
                    reloadMillis = nowMillis + RELOAD_INTERVAL_MILLIS;
                }
                return traffic[1] + (nowMillis - traffic[0]) * traffic[2] / 1000;
            }
            private long getPendingCount() { return nextIndex < 0 ? 0 : Math.max(0, getArrivedCount() - nextIndex); }
            public void start() {
                context.metricGroup().setPendingRecordsGauge(this::getPendingCount);
                context.metricGroup().gauge("nextIndex", () -> nextIndex);
            }
            public InputStatus pollNext(ReaderOutput<Long> output) {
                if (getPendingCount() == 0) return InputStatus.NOTHING_AVAILABLE;
                output.collect(nextIndex++);
                return InputStatus.MORE_AVAILABLE;
            }
            public CompletableFuture<Void> isAvailable() {
                return new CompletableFuture<Void>().completeOnTimeout(null, pollIntervalMillis, TimeUnit.MILLISECONDS);
            }
            public List<Split> snapshotState(long checkpointId) {
                return nextIndex < 0 ? List.of() : List.of(new Split(nextIndex));
            }
            public void addSplits(List<Split> splits) { nextIndex = splits.get(0).nextIndex; }
            public void notifyNoMoreSplits() {}
            public void close() {}
        };
    }
}
