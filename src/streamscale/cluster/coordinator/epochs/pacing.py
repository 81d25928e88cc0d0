"""Epoch admission: when a job's next epoch starts, whether it is a checkpoint, and how much it may read.

This is the job's only backpressure. See journal/epoch-admission.md.
"""

import math
from collections import defaultdict
from collections.abc import Mapping
from typing import NamedTuple

from streamscale.cluster.coordinator.epochs.catch_up import BacklogTrend, CatchUpInterval
from streamscale.cluster.coordinator.epochs.origin_cost import OriginCost
from streamscale.cluster.coordinator.epochs.size_bounds import SizeBounds
from streamscale.protocol.worker import EpochDone

INITIAL_RECORD_LIMIT = 64
_MAX_EPOCH_LENGTH_S = 1.0
_MIN_EPOCH_LENGTH_S = 0.1
_MIN_WIDE_WORKER_COUNT = 40
_MIN_SHUFFLE_READER_COUNT = 8
# In a wide job, each subtask of a worker exchanges many messages per epoch.
_EPOCH_LENGTH_PER_SUBTASK_S = 0.05
_SHARED_WORKER_EPOCH_LENGTH_S = 0.25
# An epoch takes about 20 ms of a core for each worker of a wide job, whatever its share of the records. Workers that
# mostly wait share cores, and a node with a third of its speed must still manage that. See journal/critical-path.md.
_EPOCH_LENGTH_PER_WORKER_AND_CORE_S = 0.06
# An epoch takes about 0.15 ms of the coordinator's core for each node.
EPOCH_LENGTH_PER_NODE_S = 0.00022
# A checkpoint takes about 0.045 ms of that core for each worker, so early ones are at least this far apart.
CHECKPOINT_INTERVAL_PER_WORKER_S = 0.00016
# Epochs are shortened until one passes through all stages in about this time.
_TARGET_PIPELINE_LATENCY_S = 0.5
# In epoch lengths. Epochs that queue at the sources delay the news of a backlog's end.
_EARLY_EPOCH_SPACING = 0.75
# How long a stage can stall before the stages above it run out of epochs.
_STALL_ALLOWANCE_S = 1.0
# Epochs are lengthened until their fixed cost is at most this fraction of their length.
_MAX_FIXED_COST_FRACTION = 0.3
# The work that an epoch may hold, relative to the epoch length of a fully utilized job.
_FIRST_EPOCH_WORK_FACTOR = 0.1
_SMALL_BACKLOG_WORK_FACTOR = 4.0
# Without a backlog. A large epoch delays the output by its excess in every stage, and later ones queue behind it.
_STEADY_WORK_FACTOR = 1.1
_MAX_STEADY_WORK_FACTOR = 1.5  # in a job whose epochs are far enough apart that none queues
# Once work queues at the busiest worker, the excess stays in the source, where it does not delay a switch.
_OVERLOAD_WORK_FACTOR = 0.9
# After a rollback, fewer workers replay a backlog. The first epochs are all checkpoints and grow by these
# factors, so that the queues fill gradually instead of within one gap between commits.
_RECOVERY_RAMP_FACTORS = (1.0, 0.25, 0.5, 1.0, 1.0)
# Every fourth epoch is small, which reveals the fixed cost. The mean is below 1, so completions admit epochs.
_BACKLOG_WORK_FACTORS = (0.3, 1.1, 1.1, 1.1)
_MIN_BACKLOG_WORK_S = 0.5
_RARE_MEASUREMENT_INTERVAL = 8 * len(_BACKLOG_WORK_FACTORS)  # epochs
# Processing continues while this many processed checkpoints wait for the store.
_MAX_UNDURABLE_CHECKPOINT_COUNT = 8
# During a lazy restore, epochs shrink until they wait this long for reads. A shorter wait is mostly the store's
# latency, which a smaller epoch would pay as well.
_MAX_DOWNLOAD_WAIT_S = 0.5
# Until it has caught up, a retry commits after this many epochs, so that the next starts near the records that fail.
_RETRY_CHECKPOINT_EPOCH_COUNT = 8
# The window is full-size until the busiest worker has this multiple of the work that epochs are sized for.
_TOLERATED_STRAGGLER_FACTOR = 1.5
_STRAGGLER_DECAY = 0.9  # per epoch
_TIME_TOLERANCE_S = 1e-4


class _Parameters(NamedTuple):
    """What differs between narrow and wide jobs. In a wide job each stage waits for its slowest worker."""

    # Unless the largest epoch can pass all stages without blocking admission, the gap causes another large one.
    window_epochs_per_stage: float
    # In flight under backlog. A small epoch waits behind a large one, so one per stage would leave stages idle.
    backlog_epochs_per_stage: float
    # For all but small measuring epochs. Above 1, only the window limits the rate, and a noisy estimate idles nobody.
    min_work_factor: float
    # The minimum epoch length under a persistent backlog. In a wide job, longer epochs add seconds of latency.
    overload_length_s: float
    # Fewer late sources than this fraction catch up by themselves. Early epochs would be nearly empty.
    min_backlog_fraction: float
    # How much a scale-down may raise the records per worker, until the new rate is measured.
    scale_down_tolerance: float
    # Under backlog a checkpoint holds about one interval of work. More would delay the output, and with less a slow
    # store would get more requests while fewer epochs fit into the uncommitted checkpoints.
    has_even_checkpoints: bool
    # Whether sources share the capacity in proportion to their backlogs: see StartEpoch.max_unread_count.
    has_proportional_limits: bool
    # Whether epochs are sized for the median node. Some node always stalls or is slow, and shrinking epochs for it
    # leaves mostly their fixed cost. A straggler shrinks the window instead. See journal/straggler-pacing.md.
    ignores_stragglers: bool


_NARROW = _Parameters(
    window_epochs_per_stage=1.5,
    backlog_epochs_per_stage=1.25,
    min_work_factor=0.0,
    overload_length_s=0.2,
    min_backlog_fraction=0.0,
    scale_down_tolerance=1.5,
    has_even_checkpoints=False,
    has_proportional_limits=False,
    ignores_stragglers=False,
)
# Two stages between many workers. With fewer epochs in flight, each waits for the slowest.
# See journal/bugs/source-run-ahead.md.
_SINGLE_SHUFFLE = _NARROW._replace(backlog_epochs_per_stage=3.0)
# See journal/wide-pacing.md.
_WIDE = _Parameters(
    window_epochs_per_stage=1.25,
    backlog_epochs_per_stage=3.0,
    min_work_factor=1.25,
    overload_length_s=0.0,
    min_backlog_fraction=0.25,
    scale_down_tolerance=1.0,
    has_even_checkpoints=True,
    has_proportional_limits=True,
    ignores_stragglers=True,
)


class EpochPacer:
    """One per job. Its estimates outlive rollbacks and rescales."""

    def __init__(self) -> None:
        self.max_unread_count = 0  # for StartEpoch
        self.has_small_backlog = False  # at the start of the attempt
        self.bounds = SizeBounds()
        self.catch_up = CatchUpInterval()
        self._is_replaying = False  # after shrink_epochs, until the job has caught up
        self._has_unread_input = self._has_limited_source = False
        self._record_limit = 0  # the smallest of the latest epoch
        self._parameters = _NARROW
        self._uncheckpointed_epoch_count = 0
        self._interval_s = 1.0
        self._depth = 1
        self._reader_counts: Mapping[str, int] = {}  # by source: the workers that run it
        self._worker_count = 1
        self._deployment_length_s = _MIN_EPOCH_LENGTH_S  # the minimum for the job's number of messages
        self._stall_allowance_s = _STALL_ALLOWANCE_S
        self._backlog_trend = BacklogTrend()
        self._epochs_per_checkpoint = 1
        self._last_start_s = 0.0
        self._next_checkpoint_s = self._last_checkpoint_s = 0.0
        self._utilization = 0.0  # of the busiest worker
        self._queued_work_s = 0.0  # an estimate for the busiest worker
        # Decayed sums of the origins' work: in the busiest worker, and that for which epochs are sized.
        self._busiest_work_s = self._sized_work_s = 0.0
        self._is_near_record_limit = False  # the latest completed epoch read over half of what bounds allows
        self._is_first_epoch = True
        self._ramp_factors: tuple[float, ...] = ()
        self._costs = defaultdict[str, OriginCost](OriginCost)  # by origin
        # The fraction of an epoch's work that each origin with a backlog gets: below 1 if others use its workers.
        self._backlog_share = 1.0
        self._restore_limits: dict[str, float] = {}  # by origin, for all of its workers

    def configure(
        self,
        interval_s: float,
        depth: int,
        reader_counts: Mapping[str, int],
        worker_count: int,
        subtasks_per_worker: float = 1.0,
        node_count: int = 1,
        workers_per_core: float = 1.0,
    ) -> None:
        """Adopt a new attempt or generation. Earlier measurements keep their ratio but lose most of their weight."""
        self._interval_s, self._reader_counts = interval_s, reader_counts
        # Stages that share a worker each take only a part of an epoch's length, so longer epochs, with fewer in
        # flight, have the same latency.
        length_s = _EPOCH_LENGTH_PER_SUBTASK_S * subtasks_per_worker if worker_count >= _MIN_WIDE_WORKER_COUNT else 0.0
        length_s = max(_MIN_EPOCH_LENGTH_S, min(_SHARED_WORKER_EPOCH_LENGTH_S, length_s))
        self._depth = math.ceil(depth * (_MIN_EPOCH_LENGTH_S / length_s))
        self._stall_allowance_s = _STALL_ALLOWANCE_S
        if worker_count >= _MIN_WIDE_WORKER_COUNT:
            shared_s = min(_SHARED_WORKER_EPOCH_LENGTH_S, _EPOCH_LENGTH_PER_WORKER_AND_CORE_S * workers_per_core)
            # The stalls of workers that share cores are longer too, so the window keeps its number of epochs.
            self._stall_allowance_s *= max(1.0, shared_s / length_s)
            length_s = max(length_s, shared_s)
        self._deployment_length_s = max(length_s, EPOCH_LENGTH_PER_NODE_S * node_count)
        is_single_shuffle = depth == 2 and max(reader_counts.values(), default=0) >= _MIN_SHUFFLE_READER_COUNT
        narrow_parameters = _SINGLE_SHUFFLE if is_single_shuffle else _NARROW
        self._parameters = _WIDE if worker_count >= _MIN_WIDE_WORKER_COUNT else narrow_parameters
        # After a large scale-down the old rate would fill every epoch in flight with several lengths of work.
        rate_factor = min(1.0, self._parameters.scale_down_tolerance * worker_count / self._worker_count)
        for cost in self._costs.values():
            cost.discount_measurements(rate_factor)
        self._worker_count, self._backlog_trend = worker_count, BacklogTrend()
        self._adapt_epoch_length()

    def start_attempt(self, is_small: bool = False) -> None:
        """Make the next epoch a small checkpoint and the checkpoint after it early, so that output resumes soon.

        With is_small, the job's backlog costs less than the further epochs would, so the first one reads all of it.
        """
        self._is_first_epoch, self.has_small_backlog = True, is_small and self._is_measured()
        self._ramp_factors = _RECOVERY_RAMP_FACTORS if self._is_measured() and not is_small else ()

    def shrink_epochs(self, slows_growth: bool = True) -> None:
        """Measure the costs again from a few records, because an epoch may have been too large."""
        self.bounds.record_failure(slows_growth)
        self._costs.clear()
        self._is_replaying = True

    @property
    def max_work_s(self) -> float:
        """For StartEpoch."""
        planned_s = self._get_max_epoch_count() * self._get_work_length_s()
        return self.bounds.overrun_factor * max(_STALL_ALLOWANCE_S, planned_s)

    @property
    def is_backlogged(self) -> bool:
        firing_costs = (cost for origin, cost in self._costs.items() if origin not in self._reader_counts)
        return self._has_unread_input or any(cost.is_limited for cost in firing_costs)

    @property
    def epoch_length_s(self) -> float:
        return self._interval_s / self._epochs_per_checkpoint

    def can_admit_epoch(self, running_epoch_count: int, uncommitted_checkpoint_count: int) -> bool:
        if not self._is_measured() and running_epoch_count > 1:
            return False
        max_epoch_count = self._get_max_epoch_count()
        running_checkpoint_count = int(max_epoch_count * self.epoch_length_s / self._get_interval_s() + 1e-9)
        max_checkpoint_count = _MAX_UNDURABLE_CHECKPOINT_COUNT + running_checkpoint_count
        if self._busiest_work_s > (tolerated_s := _TOLERATED_STRAGGLER_FACTOR * self._sized_work_s):
            max_epoch_count = max(self._depth, round(max_epoch_count * tolerated_s / self._busiest_work_s))
        return running_epoch_count < max_epoch_count and uncommitted_checkpoint_count < max_checkpoint_count

    def get_next_start_s(self, running_epoch_count: int) -> float:
        """Epochs start at multiples of their length, so that the checkpoints of all jobs share their writes."""
        scheduled_s = _get_next_multiple(self._last_start_s, self.epoch_length_s)
        if self.is_backlogged and running_epoch_count <= self._parameters.backlog_epochs_per_stage * self._depth:
            # Epochs that cannot grow any more must not be spaced, which would limit the rate of cheap records.
            spacing_s = self._min_length_s * _EARLY_EPOCH_SPACING
            return min(scheduled_s, self._last_start_s + (0 if self._is_near_record_limit else spacing_s))
        return scheduled_s

    def start_epoch(self, now_s: float, undurable_epoch_count: int = 0) -> bool:
        """Record the start of an epoch, and return whether a checkpoint is due.

        undurable_epoch_count is the number of processed epochs after the last durable checkpoint.
        """
        self._last_start_s = now_s
        is_ramping, self._ramp_factors = bool(self._ramp_factors), self._ramp_factors[1:]
        self._uncheckpointed_epoch_count += 1
        is_early = is_ramping or self.bounds.is_output_full
        is_scheduled = now_s >= self._next_checkpoint_s - _TIME_TOLERANCE_S
        if self._parameters.has_even_checkpoints and not self._is_near_record_limit:
            epoch_count = self._uncheckpointed_epoch_count
            is_early |= epoch_count * self._get_min_length_s() > self._interval_s + _TIME_TOLERANCE_S
            is_scheduled &= not self.is_backlogged or epoch_count >= self._epochs_per_checkpoint
        is_store_slow = undurable_epoch_count * self._min_length_s > self._interval_s
        if not is_store_slow and (interval_s := self._get_interval_s()) < self._interval_s:
            elapsed_s = now_s - self._last_checkpoint_s
            # After a rollback, the window fills faster than the workers run, just when the output is oldest.
            is_affordable = elapsed_s >= CHECKPOINT_INTERVAL_PER_WORKER_S * self._worker_count
            if is_affordable and self._parameters.has_even_checkpoints and not self._is_near_record_limit:
                elapsed_s = max(elapsed_s, self._uncheckpointed_epoch_count * self._min_length_s)
            is_scheduled = elapsed_s >= interval_s - _TIME_TOLERANCE_S
        self._is_replaying &= self.bounds.is_retrying or self.is_backlogged
        if self._is_replaying and self.is_backlogged and now_s >= self._last_checkpoint_s + self._min_length_s:
            is_early |= self._uncheckpointed_epoch_count >= _RETRY_CHECKPOINT_EPOCH_COUNT
        is_scheduled |= self._is_first_epoch
        if not (is_early or is_scheduled):
            return False
        self._uncheckpointed_epoch_count, self._last_checkpoint_s = 0, now_s
        self.bounds.record_checkpoint_start()
        if is_scheduled:
            self._next_checkpoint_s = _get_next_multiple(now_s, self._interval_s / (2 if self._is_first_epoch else 1))
            self._is_first_epoch = False
            self._adapt_epoch_length()
        return True

    def get_record_limits(self, epoch: int, spacing_s: float = 0.0) -> dict[str, int]:
        """Return the number of records that each source may read in epoch, in each of its workers.

        spacing_s is that of StartEpoch. A long epoch may hold the work of the usual ones that it replaces.
        """
        scale = max(1.0, spacing_s / _MAX_EPOCH_LENGTH_S)
        limits = {source: self.get_limit(source, epoch, count, scale) for source, count in self._reader_counts.items()}
        self._record_limit = min(limits.values(), default=0)
        return limits

    def get_limit(self, origin: str, epoch: int, worker_count: int, scale: float = 1.0) -> int:
        """Return the number of records that each of an origin's worker_count workers may read or fire in epoch."""
        cost, max_count = self._costs.get(origin), self.bounds.get_limit(origin, worker_count)
        if cost is None or not cost.is_measured:
            return min(max_count, INITIAL_RECORD_LIMIT)
        factor = scale * self._get_work_factor(cost, epoch) * (self._ramp_factors[0] if self._ramp_factors else 1.0)
        length_s = self._get_work_length_s(cost)
        record_count = factor * (length_s - cost.fixed_cost_s - cost.search_s) * cost.get_record_rate() / worker_count
        if not self._has_limited_source:
            # A stall would take all sources to their limit at once. See journal/late-source.md.
            record_count *= cost.get_mean_fraction()
        record_count = min(record_count, self._restore_limits.get(origin, math.inf) / worker_count)
        return min(max_count, math.ceil(record_count))

    def record_backlog(self, limited_source_count: int, max_unread_count: int) -> None:
        """Call it as soon as a source reports. A whole epoch completes too late: admission would oscillate."""
        min_count = self._parameters.min_backlog_fraction * min(self._reader_counts.values(), default=0)
        # The scheduled epochs of a busy job absorb less than one epoch of input. Early ones would only be smaller.
        is_absorbed = 0 < max_unread_count < self._record_limit and self.epoch_length_s < 2 * self._get_work_length_s()
        self._has_limited_source = limited_source_count > 0
        self._has_unread_input = limited_source_count > min_count and not is_absorbed
        is_proportional = self._has_unread_input and self._parameters.has_proportional_limits
        self.max_unread_count = max_unread_count if is_proportional else 0

    def record_epoch(self, total: EpochDone, span_s: float) -> None:
        """Learn from a completed epoch. span_s is the time from the previous epoch's start to its own."""
        work_s, origins = total.work_s, total.origins
        self._is_near_record_limit = any(
            each.record_count > self.bounds.get_limit(name, self._reader_counts.get(name, 1)) / 2
            for name, each in origins.items()
        )
        self.bounds.record_epoch(total, span_s)
        self.catch_up.record_work(total.checkpoint_s)
        self._queued_work_s = min(max(0.0, self._queued_work_s + work_s - span_s), self.epoch_length_s)
        weight = min(1.0, max(span_s, work_s) / 2.0)
        utilization = min(1.0, work_s / max(span_s, 1e-3))
        self._utilization += weight * (utilization - self._utilization)
        for removed_origin in self._costs.keys() - origins.keys():
            del self._costs[removed_origin]
        self._restore_limits.clear()
        self._busiest_work_s *= _STRAGGLER_DECAY
        self._sized_work_s *= _STRAGGLER_DECAY
        for name, origin in origins.items():
            # A firing is not limited in each worker, but by a watermark for all of them.
            record_count = origin.record_count if name in self._reader_counts else origin.total_count
            reader_count = self._reader_counts.get(name, 1)
            if self._parameters.ignores_stragglers and origin.typical_work_s:
                sized_work_s, total_count = origin.typical_work_s, origin.total_count
            else:
                sized_work_s, total_count = origin.work_s, record_count * reader_count
            self._busiest_work_s += origin.work_s
            self._sized_work_s += sized_work_s
            cost = self._costs[name]
            cost.record_epoch(record_count, reader_count, total_count, sized_work_s, origin.backlog_count > 0)
            cost.search_s = origin.search_s
            if total.download_wait_s and record_count:
                self._restore_limits[name] = record_count * reader_count * _MAX_DOWNLOAD_WAIT_S / total.download_wait_s
        if limited_times_s := [each.work_s for each in origins.values() if each.backlog_count]:
            equal_share = 1 / sum(each.total_count + each.backlog_count > 0 for each in origins.values())
            self._backlog_share = min(1.0, max(equal_share, max(limited_times_s) / max(work_s, 1e-6)))
        previous_length_s = self._min_length_s
        self._backlog_trend.record_epoch(total.unread_count * self._has_unread_input, span_s)
        if self._min_length_s != previous_length_s:
            self._adapt_epoch_length()

    @property
    def _min_length_s(self) -> float:
        return max(self._deployment_length_s, self._parameters.overload_length_s * self._backlog_trend.is_persistent)

    def _is_measured(self) -> bool:
        return any(cost.is_measured for cost in self._costs.values())

    def _get_interval_s(self) -> float:
        min_interval_s = CHECKPOINT_INTERVAL_PER_WORKER_S * self._worker_count if self.is_backlogged else math.inf
        if min_interval_s >= self._interval_s:
            return self._interval_s
        return max(min_interval_s, self.catch_up.get_interval_s(self._interval_s))

    def _get_max_epoch_count(self) -> int:
        transit_count = math.ceil(self._parameters.window_epochs_per_stage * self._depth)
        return transit_count + math.ceil(self._stall_allowance_s / self.epoch_length_s - 1e-9)

    def _get_work_length_s(self, *other_costs: OriginCost) -> float:
        """Return the epoch length of the job if it is fully utilized."""
        return max(self._get_min_length_s(*other_costs), _TARGET_PIPELINE_LATENCY_S / self._depth)

    def _get_work_factor(self, cost: OriginCost, epoch: int) -> float:
        if self._is_first_epoch:
            return _SMALL_BACKLOG_WORK_FACTOR if self.has_small_backlog else _FIRST_EPOCH_WORK_FACTOR
        spacing = max(1.0, self.epoch_length_s / self._get_work_length_s(cost))
        min_factor = self._parameters.min_work_factor
        steady_factor = max(min_factor, min(_MAX_STEADY_WORK_FACTOR, _STEADY_WORK_FACTOR * spacing))
        if not cost.is_limited and any(other.is_limited for other in self._costs.values()):
            return steady_factor
        share = self._backlog_share if cost.is_limited else 1.0
        if self.is_backlogged and cost.limited_work_s >= _MIN_BACKLOG_WORK_S:
            # Small epochs prolong a backlog, so they are rare while the fixed cost is known not to matter.
            is_negligible = cost.is_fixed_cost_below(_MAX_FIXED_COST_FRACTION * self._min_length_s)
            if is_negligible and epoch % _RARE_MEASUREMENT_INTERVAL:
                return share * max(min_factor, _OVERLOAD_WORK_FACTOR)
            return share * _BACKLOG_WORK_FACTORS[epoch % len(_BACKLOG_WORK_FACTORS)]
        if self._queued_work_s > self.epoch_length_s / 2:
            return share * max(min_factor, _OVERLOAD_WORK_FACTOR if self.is_backlogged else 1.0)
        return share * steady_factor

    def _get_min_length_s(self, *other_costs: OriginCost) -> float:
        """The fixed cost of a window's results matters only while they fire."""
        costs = [cost for origin, cost in self._costs.items() if origin in self._reader_counts or cost.is_limited]
        fixed_cost_s = max([cost.fixed_cost_s + cost.search_s for cost in (*costs, *other_costs)], default=0.0)
        search_s = max([cost.search_s for cost in self._costs.values()], default=0.0)
        return max(self._min_length_s, max(fixed_cost_s, search_s) / _MAX_FIXED_COST_FRACTION)

    def _adapt_epoch_length(self) -> None:
        ideal_count = self._depth * self._utilization * self._interval_s / _TARGET_PIPELINE_LATENCY_S
        count = self._epochs_per_checkpoint
        if not 0.8 * (count - 1) <= ideal_count <= count:
            count = math.ceil(ideal_count)
        count = max(count, math.ceil(self._interval_s / _MAX_EPOCH_LENGTH_S))
        self._epochs_per_checkpoint = max(1, min(count, int(self._interval_s / self._get_min_length_s() + 1e-9)))


def _get_next_multiple(time_s: float, period_s: float) -> float:
    return (math.floor((time_s + _TIME_TOLERANCE_S) / period_s) + 1) * period_s
