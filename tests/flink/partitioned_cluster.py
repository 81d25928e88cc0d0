"""A MockCluster whose source has 4 equal partitions, which Flink's metrics do not show."""

from tests.flink.mock_cluster import MockCluster, MockVertex

PARTITION_COUNT = 4


class PartitionedCluster(MockCluster):
    """A reader is busy for cost_s per record. It waits for its fetcher, as idle time, beyond fetch_rate records/s."""

    def __init__(self, rate, cost_s, fetch_rate=1e6):
        self.fetch_rate = fetch_rate
        self._partition_backlogs = [0.0] * PARTITION_COUNT
        source = MockVertex("events", PARTITION_COUNT, cost_s, max_parallelism=PARTITION_COUNT)
        super().__init__([source, MockVertex("work", 1, 1e-5)], rate)

    def start_execution(self, pause_s):
        super().start_execution(pause_s)
        self._max_busy_s = self._max_record_count = 0.0

    def _get_reader_backlog(self, index):
        return sum(self._partition_backlogs[index :: self.vertices[0].parallelism])

    def _process_second(self):
        source, backlogs = self.vertices[0], self._partition_backlogs
        arrived_count = (self.backlog - sum(backlogs)) / PARTITION_COUNT
        backlogs[:] = [backlog + arrived_count for backlog in backlogs]
        record_counts = []
        for index in range(source.parallelism):
            backlog, partition_count = self._get_reader_backlog(index), len(backlogs[index :: source.parallelism])
            record_counts.append(min(backlog, self.fetch_rate, 1 / source.cost_s))
            backlogs[index :: source.parallelism] = [(backlog - record_counts[-1]) / partition_count] * partition_count
        self.backlog = sum(backlogs)
        self._max_busy_s += max(record_counts) * source.cost_s
        self._max_record_count += max(record_counts)
        for vertex in self.vertices:
            self._counters[vertex.id]["records"] += sum(record_counts) / vertex.parallelism
            self._counters[vertex.id]["busy"] += sum(record_counts) / vertex.parallelism * vertex.cost_s

    def _get_metrics(self, vertex_id, query):
        metrics = super()._get_metrics(vertex_id, query)
        if vertex_id != self.vertices[0].id or "get" not in query:
            return metrics
        maximums = {
            "accumulateBusyTimeMs": int(self._max_busy_s * 1000),
            "Source__events.numRecordsOut": self._max_record_count,
            "Source__events.pendingRecords": self._get_reader_backlog(0),
        }
        return [metric | {"max": maximums.get(metric["id"], metric["max"])} for metric in metrics]
