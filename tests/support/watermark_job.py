"""Real source readers under the coordinator's epoch tracker, in virtual time. Windows and timers are only due times."""

from types import SimpleNamespace

import numpy as np

from streamscale.api.connectors import DELETED_OFFSET
from streamscale.checkpoint.shard_state import CommittedJob
from streamscale.cluster.coordinator.epochs.acknowledgements import EpochTracker
from streamscale.connectors import event_clock
from streamscale.engine.event_time import series_times
from streamscale.engine.sources import operator as source
from streamscale.engine.sources.cut import combine_proposals
from streamscale.graph.spec import Edge, JobGraph, OperatorSpec
from streamscale.protocol.worker import TIMER_LOOKAHEAD_MS, DueRange, EpochDone, StartEpoch
from tests.support.workers import ListSource

KEY_GROUPS = np.arange(2)
NODE_IDS = ("0", "1")


class SeriesSource(ListSource):
    """Partitions whose names are equal up to a dot are a series."""

    def __init__(self, names, max_delay_s=0.0, idle_timeout_s=30.0, has_time=True):
        super().__init__({name: [] for name in names})
        self.max_delay_s, self.idle_timeout_s, self.merges_by_event_time = max_delay_s, idle_timeout_s, has_time
        self.deleted_names = set()

    def register_partitions(self, partitions):
        return [name.partition(".")[0] for name in partitions]

    def may_have_new_partitions(self):
        return True

    def get_append_watermark_ms(self):
        return None if self.merges_by_event_time else round(event_clock.time.time() * 1000)

    def get_end_offsets(self, partitions):
        return [DELETED_OFFSET if name in self.deleted_names else len(self.partitions[name]) for name in partitions]


class WatermarkJob:
    """Two workers read sources. inputs has the inputs of each operator: a window, or timers if it is named so.

    Every epoch is a checkpoint, which is committed if it has changes. The Unix time is time_s plus clock_offset_s.
    """

    def __init__(self, monkeypatch, sources, inputs=None, clock_offset_s=0):
        self.sources, self.time_s, self.fault, self.fault_interval_s = sources, 0, None, 7
        self._clock_offset_s, self._committed = clock_offset_s, CommittedJob()
        get_time_s = self._get_unix_time_s
        clock = SimpleNamespace(time=get_time_s, monotonic=get_time_s, clock_gettime=get_time_s, thread_time=get_time_s)
        clock.CLOCK_BOOTTIME = None
        for module in (event_clock, series_times, source):
            monkeypatch.setattr(module, "time", clock)
        operators = [
            OperatorSpec(
                name,
                "keyed" if "timers" in name else "window",
                tuple(Edge(each, "hash") for each in names),
                drops_late_records="join" in name,
            )
            for name, names in (inputs or {"count": sources}).items()
        ]
        self.due_times_s = {operator.name: [] for operator in operators}
        self.fired_until_s = {}  # by operator: the watermark of the last epoch
        self.handle_firing = lambda operator, due_time_s: None
        self._graph = JobGraph((*(OperatorSpec(name, "source") for name in sources), *operators), len(KEY_GROUPS))
        for name, connector in sources.items():
            self._committed.partitions[name] = list(connector.partitions)
            self._committed.offsets[name], self._committed.partition_states[name] = {}, {}
        self.roll_back()

    @property
    def tracker(self):
        return self._epochs.watermarks

    def roll_back(self):
        self._epochs = EpochTracker(self._graph, self._committed, self._get_unix_time_s())
        self._readers = {
            (name, index): self._create_reader(name, index == KEY_GROUPS) for name in self.sources for index in (0, 1)
        }

    def hand_over(self):
        """Move all partitions to new workers."""
        for (name, index), previous in self._readers.items():
            self._readers[name, index] = reader = self._create_reader(name, KEY_GROUPS < 0)
            reader.accept_handover(previous.export_handover(index == KEY_GROUPS))

    def append_record(self, partition, time_s):
        """A new partition belongs to the source that has its series, or else to the source of that name."""
        series = partition.partition(".")[0]
        owners = [each for each in self.sources.values() if series in each.partitions] or [self.sources[series]]
        owners[0].partitions.setdefault(partition, []).append((0, round(time_s * 1000), None))

    def run_epochs(self, epoch_count, **lags_s):
        """Run an epoch per second, each after a record for every partition in lags_s. Return get_watermark_s()."""
        for _ in range(epoch_count):
            self.advance_time(1, **lags_s)
            self.complete_epoch(self.process_epoch(self.start_epoch()))
            if self.fault and self.time_s % self.fault_interval_s == 0:
                getattr(self, self.fault)()
                for _ in range(2):
                    self.complete_epoch(self.process_epoch(self.start_epoch()))
        return self.get_watermark_s()

    def advance_time(self, duration_s, **lags_s):
        for _ in range(duration_s):
            self.time_s += 1
            for partition, lag_s in lags_s.items():
                self.append_record(partition, self.time_s - lag_s)

    def get_watermark_s(self, operator="count"):
        return self._plan_epoch()[operator].current.time_ms / 1000

    def start_epoch(self):
        start = StartEpoch(1, self._epochs.started_epoch + 1, 1, True, self._plan_epoch())
        start.new_partitions, start.idle_rules = self._epochs.admit_partitions(), self.tracker.get_idle_rules()
        self._epochs.open_epoch(start, NODE_IDS, self._get_unix_time_s())
        return start

    def process_epoch(self, start):
        """Return the workers' reports."""
        reports, proposals = [EpochDone(1, start.epoch) for _ in NODE_IDS], []
        for (name, index), reader in self._readers.items():
            reader.add_partitions(start.new_partitions.get(name, []), index == KEY_GROUPS, start.epoch)
            reader.start_epoch(start.epoch, 1000, start.idle_rules[name])
            if discovered := reader.discover_partitions(index == 0):
                reports[index].discovered_partitions[name] = discovered
            proposals += [reader.propose_cut()] if self.sources[name].merges_by_event_time else []
        combined = combine_proposals(proposals)
        for (name, index), reader in self._readers.items():
            reader.record_proposals(combined)
            cut, report = (
                reader.cut_epoch(combined if self.sources[name].merges_by_event_time else None),
                reports[index],
            )
            report.offsets[name], report.source_times[name] = cut.offsets, reader.report_time()
            if states := reader.take_states():
                report.partition_states[name] = states
        reports[0].due_ranges = {name: self._fire_results(name, each) for name, each in start.watermarks.items()}
        return reports

    def complete_epoch(self, reports):
        committed = self._committed
        for node_id, report in zip(NODE_IDS, reports, strict=True):
            self._epochs.add_report(node_id, report, self._get_unix_time_s())
        for draft in iter(self._epochs.take_checkpoint, None):
            if not draft.has_changes():
                self._epochs.carry_over(draft)
                continue
            committed.epoch = draft.epoch
            for name in self.sources:
                committed.partitions[name] += draft.new_partitions.get(name, [])
                committed.partition_states[name] |= draft.partition_states.get(name, {})
                for cut in draft.cuts:
                    committed.offsets[name] |= cut.offsets.get(name, {})
                    committed.watermarks = cut.watermarks

    def _plan_epoch(self):
        return self.tracker.plan_epoch(lambda _: 100, self._get_unix_time_s())

    def _fire_results(self, operator, watermark):
        """Return the operator's due ranges."""
        times_s = self.due_times_s[operator]
        while times_s and (time_s := min(times_s)) * 1000 <= watermark.current.time_ms:
            times_s.remove(time_s)
            self.handle_firing(operator, time_s)
        self.fired_until_s[operator] = watermark.current.time_ms / 1000
        limit_ms = watermark.input_ms + TIMER_LOOKAHEAD_MS if "timers" in operator else np.inf
        times_ms = sorted(round(time_s * 1000) for time_s in times_s)
        return [DueRange(time_ms, time_ms, 1) for time_ms in times_ms if time_ms <= limit_ms]

    def _create_reader(self, name, owned):
        committed, index = self._committed, list(self.sources).index(name)
        names, offsets, states = (
            self._epochs.partitions[name],
            committed.offsets[name],
            committed.partition_states[name],
        )
        return source.SourceReader(self.sources[name], index, list(names), offsets, owned, states)

    def _get_unix_time_s(self, *_):
        return self.time_s + self._clock_offset_s
