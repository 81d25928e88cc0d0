"""The watermarks of one attempt. An operator's follows its own inputs, and never decreases. No I/O.

Before an operator passes an idle input, that input's windows and timers up to there are flushed: they fire although
their sources have not reached them. Otherwise their results would be late. Once all sources of an operator have
ended, it is flushed completely. Its watermark stops near its last result, so the job can continue with later input.
"""

from collections.abc import Callable, Iterable
from typing import NamedTuple

import msgspec

from streamscale.checkpoint.shard_state import CommittedJob
from streamscale.cluster.coordinator.event_time.ceilings import FiringCeiling
from streamscale.cluster.coordinator.event_time.firing import FiringSchedule
from streamscale.cluster.coordinator.event_time.idleness import SourceActivity
from streamscale.graph.spec import JobGraph
from streamscale.graph.watermark import END_OF_TIME_MS, NO_WATERMARK_MS, Watermark, Watermarks
from streamscale.protocol.worker import (
    DueRange,
    EpochDone,
    EpochWatermark,
    IdleRule,
    OriginReport,
    SourceTime,
    StartEpoch,
)

ACTIVITY_INDEX = -1  # under which a source's partition states have its SourceActivity
_MIN_REPORTED_DELAY_S = 5.0


class _Hold(NamedTuple):
    """The records in a sort_by_time that the watermark of some partition has passed, but not that of the slowest."""

    since_s: float  # since when there have been such records. It bounds the delay in a replay.
    delay_ms: int  # by how much the highest watermark has passed the oldest


class _SourceWatermark:
    """A partition that is not read yet may have earlier events. It holds the watermark where that was before it."""

    def __init__(self, time_ms: int) -> None:
        self.time_ms = time_ms
        self._reported_ms = NO_WATERMARK_MS
        self._limits_ms: dict[str, int] = {}  # by discovered partition

    def add_report(self, report: SourceTime, discovered: Iterable[str]) -> None:
        self._limits_ms = {name: self._limits_ms.get(name, self._reported_ms) for name in discovered}
        self._reported_ms = report.latest_ms if report.active_ms is None else report.active_ms
        self.time_ms = max(self.time_ms, min([self._reported_ms, *self._limits_ms.values()]))


def _expand_job_watermark(graph: JobGraph, committed: CommittedJob) -> Watermarks:
    """Format version 1 has one watermark for the whole job. An operator that was added since does not get it."""
    if committed.watermark_ms is None:
        return {}
    names: set[str] = set()
    for operator in graph.operators:
        if not operator.inputs:
            has_existed = operator.name in committed.partitions or not committed.partitions
        elif operator.is_stateful and committed.state_bytes:
            has_existed = not committed.state_bytes.keys().isdisjoint([operator.name, graph.group_names[operator.name]])
        else:
            has_existed = any(edge.upstream in names for edge in operator.inputs)
        if has_existed:
            names.add(operator.name)
    return dict.fromkeys(names, Watermark(committed.watermark_ms))


class WatermarkTracker:
    def __init__(self, graph: JobGraph, committed: CommittedJob) -> None:
        self._graph = graph
        restored = committed.watermarks or _expand_job_watermark(graph, committed)
        self._upstream_sources: dict[str, set[str]] = {}
        for operator in graph.operators:
            upstream = {source for edge in operator.inputs for source in self._upstream_sources[edge.upstream]}
            self._upstream_sources[operator.name] = upstream or {operator.name}
        # As of the latest epoch passed to close_epoch, and as of the latest passed to add_report, which can be later.
        self._closed = {name: _SourceWatermark(restored.get(name, Watermark()).time_ms) for name in graph.sources}
        self._latest = {name: _SourceWatermark(each.time_ms) for name, each in self._closed.items()}
        self._activities = {
            name: SourceActivity(committed.partition_states.get(name, {}).get(ACTIVITY_INDEX)) for name in graph.sources
        }
        self._idle_sources: dict[str, set[str]] = {}  # by operator: those that do not hold it back
        self._backlogged_origins: set[str] = set()
        self._holds: dict[str, _Hold] = {}  # by sort_by_time operator
        self._ceilings: dict[str, FiringCeiling] = {}  # of the operators that have reported an in-band watermark
        # The first report removes the keyed operators that have no timers.
        self._schedules = {
            each.name: FiringSchedule(restored.get(each.name, Watermark()), has_timers=each.kind == "keyed")
            for each in graph.operators
            if each.is_stateful
        }
        self._origins = self._find_origins()
        self._committed_at_s = committed.checkpoint_time_s  # until the first epoch is planned
        self._input_ends_ms: dict[str, int] = {}  # by operator whose sources have all ended
        self._has_ended = False  # whether all sources of the job have
        self.is_drained = False  # whether the latest epoch left no input, window or timer

    @property
    def is_flushing(self) -> bool:
        """Whether an operator's input has ended, and the job has work left that no record announces."""
        has_results = any(self._schedules[name].get_next_due_ms() <= END_OF_TIME_MS for name in self._input_ends_ms)
        return has_results or self._has_ended

    def plan_epoch(
        self, get_firing_limit: Callable[[str], int], now_s: float, running_epoch_count: int = 0
    ) -> dict[str, EpochWatermark]:
        """Return StartEpoch.watermarks for the next epoch."""
        # What the restored watermarks make due has been due since their commit.
        input_time_s, self._committed_at_s = self._committed_at_s or now_s, None
        planned, flush_times_ms = {}, self._find_flush_times_ms()
        # By operator, without further records from its sources: the next due time in it or above it, and the time
        # up to which it has no more results.
        next_due_times_ms: dict[str, float] = {}
        complete_times_ms: dict[str, float] = {}
        firing_name = self._find_first_blocked_operator()
        for name, schedule in self._schedules.items():
            origins = self._origins[name] & self._schedules.keys()
            input_ms = self._get_active_time_ms(name, self._get_max_delay_ms(name) if schedule.has_timers else 0)
            input_ms = int(min([input_ms, *(complete_times_ms[each] for each in origins if self._is_idle(each, name))]))
            if self._is_advancing_in_band(name):
                input_ms = schedule.watermark.complete_time_ms
            if (flush_ms := flush_times_ms.get(name, NO_WATERMARK_MS)) > input_ms:
                until_ms = int(min([flush_ms, *(complete_times_ms[each] for each in origins)]))
                input_ms = max(input_ms, min(until_ms, self._input_ends_ms.get(name, input_ms)))
                input_ms = schedule.get_flush_input_ms(input_ms, until_ms)
            planned[name] = schedule.plan_epoch(input_ms, get_firing_limit(name), input_time_s)
            if schedule.has_timers and flush_ms > schedule.input_ms:  # Workers report only the timers near input_ms.
                planned[name] = msgspec.structs.replace(planned[name], input_ms=flush_ms)
            if name in self._input_ends_ms:
                planned[name] = msgspec.structs.replace(planned[name], input_end_ms=self._input_ends_ms[name])
            if ceiling := self._ceilings.get(name):
                watermark = ceiling.plan_epoch(get_firing_limit(name), name == firing_name, running_epoch_count)
                lookahead_ms = ceiling.lookahead_ms
                if self._graph.operators_by_name[name].holds_records:  # for get_hold_delay_s
                    lookahead_ms = max(lookahead_ms, self._get_latest_ms(name) - schedule.input_ms)
                planned[name] = msgspec.structs.replace(planned[name], ceiling=watermark, lookahead_ms=lookahead_ms)
            next_due_times_ms[name] = min([schedule.get_next_due_ms(), *(next_due_times_ms[each] for each in origins)])
            # A window's result precedes its due time by 1 ms.
            complete_times_ms[name] = max(self._get_output_ms(name), next_due_times_ms[name] - 2)
        return planned

    def get_suspended_sources(self) -> set[str]:
        """Return the sources that must wait until an operator below them has fired more of its backlog."""
        overloaded = [name for name, schedule in self._schedules.items() if schedule.is_overloaded]
        return {source for name in overloaded for source in self._upstream_sources[name]}

    def get_idle_rules(self) -> dict[str, IdleRule]:
        """Return StartEpoch.idle_rules."""
        times_ms = {name: each.time_ms for name, each in self._latest.items() if self._schedules}
        for name, schedule in self._schedules.items():
            times_ms |= {source: max(times_ms[source], schedule.input_ms) for source in self._upstream_sources[name]}
        return {
            name: msgspec.structs.replace(self._activities[name].rule, min_time_ms=time_ms)
            for name, time_ms in times_ms.items()
        }

    def describe_delays(self) -> list[str]:
        """Return a sentence for each source that has nothing to read, and holds a watermark behind other input."""
        sentences: dict[str, str] = {}
        for operator, schedule in self._schedules.items():
            activities = {name: self._activities[name] for name in self._upstream_sources[operator]}
            active_names = activities.keys() - self._idle_sources.get(operator, ())
            active = [(self._latest[name].time_ms, name) for name in active_names]
            time_ms, name = min(active, default=(0, ""))
            time_ms = max(time_ms, schedule.input_ms)
            delay_s = (max(each.report.latest_ms for each in activities.values()) - time_ms) / 1000
            if name and name not in self._backlogged_origins and delay_s > _MIN_REPORTED_DELAY_S:
                amount = "" if time_ms == NO_WATERMARK_MS else f" by {delay_s:,.0f} s"
                partition = activities[name].report.partition
                cause = f"its partition {partition!r} has no later records" if partition else "it has no partition"
                sentences.setdefault(
                    name, f"Source {name!r} holds back the watermark of {operator!r}{amount}: {cause}."
                )
        return list(sentences.values())

    def add_report(self, start: StartEpoch, total: EpochDone, started_at_s: float, now_s: float) -> None:
        """Learn from the latest epoch that every worker has processed. It need not be durable."""
        if not self._schedules.keys() <= total.due_ranges.keys():
            self._schedules = {name: each for name, each in self._schedules.items() if name in total.due_ranges}
            self._origins = self._find_origins()
        self._record_input_ends(start, total)
        if not self._schedules:
            return
        self._backlogged_origins = {name for name, origin in total.origins.items() if origin.backlog_count}
        self._backlogged_origins.update(total.discovered_partitions)
        for source, report in total.source_times.items():
            discovered = total.discovered_partitions.get(source, ())
            self._activities[source].add_report(start.epoch, started_at_s, now_s, report, bool(discovered))
            total.source_times[source] = self._activities[source].report  # for close_epoch too
            self._latest[source].add_report(total.source_times[source], discovered)
        for name, schedule in self._schedules.items():
            activities = {source: self._activities[source] for source in self._upstream_sources[name]}
            self._idle_sources[name] = SourceActivity.find_idle_sources(name, activities)
            origin = total.origins.get(name, OriginReport())
            watermark, ranges = total.in_band_watermarks.get(name, start.watermarks[name]), total.due_ranges[name]
            schedule.add_report(watermark, ranges, origin.total_count, origin.backlog_count)
            if name in total.in_band_watermarks and self._graph.operators_by_name[name].holds_records:
                self._update_hold(name, watermark.input_ms, ranges, now_s)
            if name in total.in_band_watermarks:
                if name not in self._ceilings:
                    self._ceilings[name] = FiringCeiling(self._graph.operators_by_name[name].window_size_ms, watermark)
                    schedule.input_ms = schedule.watermark.time_ms  # The restored inputs include unread records.
                has_unread_input = not self._backlogged_origins.isdisjoint(self._upstream_sources[name])
                self._ceilings[name].add_report(
                    start.watermarks[name], watermark, ranges, origin.total_count, has_unread_input
                )

    def close_epoch(self, start: StartEpoch, total: EpochDone) -> tuple[Watermarks, float | None]:
        """Return EpochCut.watermarks, and since when a result has been due. Call it in the order of epochs."""
        for source, report in total.source_times.items():
            self._closed[source].add_report(report, total.discovered_partitions.get(source, ()))
        watermarks, due_times_s = {}, []
        for name, ranges in total.due_ranges.items():
            watermark = total.in_band_watermarks.get(name, start.watermarks[name])
            watermarks[name] = watermark.current
            watermarks |= {source: Watermark(self._closed[source].time_ms) for source in self._upstream_sources[name]}
            if (due_since_s := self._schedules[name].take_due_since_s(watermark, ranges)) is not None:
                due_times_s.append(due_since_s)
        return watermarks, min(due_times_s, default=None)

    def encode_activities(self, start: StartEpoch, total: EpochDone, started_at_s: float) -> dict[str, bytes]:
        """Return a checkpoint's state for the sources of each operator that has one with idle timeouts."""
        timed = {source for source, report in total.source_times.items() if not report.has_append_times}
        groups = [self._upstream_sources[name] for name in self._schedules]
        sources = {source for group in groups if not group.isdisjoint(timed) for source in group}
        return {
            source: self._activities[source].encode_state(start.epoch, started_at_s, report)
            for source, report in total.source_times.items()
            if source in sources
        }

    def get_lag_s(self, now_s: float) -> float | None:
        """Return how far the lowest watermark of windows or timers trails the Unix time now_s, if there is one."""
        times_ms = {schedule.watermark.time_ms for schedule in self._schedules.values()} - {NO_WATERMARK_MS}
        return now_s - min(times_ms) / 1000 if times_ms else None

    def get_hold_delay_s(self, now_s: float) -> float:
        """Return for how long beyond max_delay_s a slower input has kept a record in sort_by_time."""
        return max([min(each.delay_ms / 1000, now_s - each.since_s) for each in self._holds.values()], default=0.0)

    def _record_input_ends(self, start: StartEpoch, total: EpochDone) -> None:
        ends_ms = {name: each.end_ms for name, each in total.source_times.items() if each.end_ms is not None}
        self._input_ends_ms = {
            name: max(ends_ms[source] for source in self._upstream_sources[name])
            for name in (self._schedules if ends_ms else ())
            if self._upstream_sources[name] <= ends_ms.keys()
        }
        self._has_ended = bool(ends_ms) and ends_ms.keys() >= set(self._graph.sources).difference(
            self._graph.table_sources
        )
        self.is_drained = self._has_ended and not any(
            ranges or start.watermarks[name].input_end_ms is None for name, ranges in total.due_ranges.items()
        )

    def _update_hold(self, operator: str, input_ms: int, ranges: list[DueRange], now_s: float) -> None:
        first_ms = min([each.first_ms for each in ranges if each.first_ms > input_ms], default=None)
        previous, latest_ms = self._holds.pop(operator, None), self._get_latest_ms(operator)
        if first_ms is not None and first_ms < latest_ms:
            has_backlog = not self._backlogged_origins.isdisjoint(self._upstream_sources[operator])
            since_s = previous.since_s if previous and not has_backlog else now_s
            self._holds[operator] = _Hold(since_s, latest_ms - first_ms)

    def _get_latest_ms(self, operator: str) -> int:
        """Return the highest watermark of the partitions above operator."""
        return max(self._activities[source].report.latest_ms for source in self._upstream_sources[operator])

    def _find_first_blocked_operator(self) -> str | None:
        """Return the operator for whose results the other in-band watermarks wait."""
        times_ms = {
            name: self._ceilings[name].get_blocked_time_ms() for name in self._schedules if name in self._ceilings
        }
        blocked = {name: time_ms for name, time_ms in times_ms.items() if time_ms is not None}
        return min(blocked, key=blocked.__getitem__, default=None)

    def _is_advancing_in_band(self, operator: str) -> bool:
        """Return whether its records alone advance its watermark. The sources' reports include their next records."""
        if operator not in self._ceilings or self._idle_sources[operator]:
            return False
        reports = [self._activities[source].report for source in self._upstream_sources[operator]]
        has_input = self._ceilings[operator].has_backlog or any(each.has_input for each in reports)
        return has_input and not any(each.has_append_times for each in reports)

    def _find_origins(self) -> dict[str, set[str]]:
        """Return, for each operator, the nearest sources and operators with windows or timers on its input paths."""
        origins: dict[str, set[str]] = {}
        for operator in self._graph.operators:
            origins[operator.name] = set()
            for name in (edge.upstream for edge in operator.inputs):
                origins[operator.name] |= {name} if name in self._schedules else origins[name] or {name}
        return origins

    def _find_flush_times_ms(self) -> dict[str, int]:
        """Return, for each operator that is idle for one below it, the watermark of the latter's other inputs."""
        times_ms = dict.fromkeys(self._input_ends_ms, END_OF_TIME_MS)
        for name in reversed(self._schedules):
            operator = self._graph.operators_by_name[name]
            if not (name in times_ms or operator.kind == "window" or operator.drops_late_records):
                continue  # A flush can make records late, and nothing at or below this operator drops a late result.
            for origin in self._origins[name] & self._schedules.keys():
                time_ms = times_ms.get(name, NO_WATERMARK_MS)
                if self._is_idle(origin, name):
                    time_ms = max(time_ms, self._get_active_time_ms(name, self._get_max_delay_ms(origin)))
                times_ms[origin] = max(time_ms, times_ms.get(origin, NO_WATERMARK_MS))
        return times_ms

    def _get_active_time_ms(self, operator: str, min_delay_ms: int) -> int:
        """Return the watermark of the operator's inputs that are not idle, with a max_delay of min_delay_ms or more."""
        times_ms = {
            origin: self._get_output_ms(origin) - max(0, min_delay_ms - self._get_max_delay_ms(origin))
            for origin in self._origins[operator]
        }
        active_times_ms = [time_ms for origin, time_ms in times_ms.items() if not self._is_idle(origin, operator)]
        return min(active_times_ms, default=max(times_ms.values()))

    def _get_max_delay_ms(self, operator: str) -> int:
        return max(self._activities[source].report.max_delay_ms for source in self._upstream_sources[operator])

    def _get_output_ms(self, origin: str) -> int:
        if origin not in self._schedules:
            return self._latest[origin].time_ms
        time_ms = self._schedules[origin].watermark.complete_time_ms
        return self._graph.operators_by_name[origin].get_output_watermark_ms(time_ms)

    def _is_idle(self, origin: str, operator: str) -> bool:
        return self._upstream_sources[origin].issubset(self._idle_sources.get(operator, ()))
