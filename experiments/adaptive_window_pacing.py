"""An EpochPacer with one set of parameters and an adaptive window. It lost: see journal/catch-up-window.md."""

import math
from collections import defaultdict
from collections.abc import Mapping

from streamscale.cluster.coordinator.epochs.origin_cost import OriginCost
from streamscale.protocol.worker import EpochDone

INITIAL_RECORD_LIMIT = 64
MAX_RECORD_LIMIT = 120_000  # per worker; it bounds an epoch's memory
_MAX_EPOCH_LENGTH_S = 1.0
_MIN_EPOCH_LENGTH_S = 0.1
# The messages of an epoch grow with the workers, and so does its minimum length, up to that of a wide job.
_EPOCH_LENGTH_PER_WORKER_S = 0.005
_WIDE_EPOCH_LENGTH_S = 0.2
_SHARED_WORKER_EPOCH_LENGTH_S = 0.5
# Epochs are shortened until one passes through all stages in about this time.
_TARGET_PIPELINE_LATENCY_S = 0.5
# How long a stage can stall before the stages above it run out of epochs.
_STALL_ALLOWANCE_S = 1.0
# Epochs are lengthened until their fixed cost is at most this fraction of their length.
_MAX_FIXED_COST_FRACTION = 0.3
# The work that an epoch may hold, relative to the epoch length of a fully utilized job.
_FIRST_EPOCH_WORK_FACTOR = 0.1
# Without a backlog an epoch may hold more work than its length, until the excess in all stages adds up to this.
_MAX_EXCESS_LATENCY_S = 0.25
# Under backlog, the epochs in flight are adjusted until the busiest worker is busy for this fraction of the time.
# More would only queue in front of it, and delay a switch.
_BACKLOG_UTILIZATION = 0.98
_WINDOW_GAIN = 2.0  # epochs in flight, per epoch length for which that worker was idle
_INITIAL_EPOCHS_PER_STAGE = 1.5
_MAX_EPOCHS_PER_STAGE = 2.25
# In minimum epoch lengths. Epochs that queue at the sources would delay the news of a backlog's end.
_BACKLOG_EPOCH_SPACING = 0.7
# Fewer late sources than this fraction catch up by themselves. Early epochs would be nearly empty.
_MIN_BACKLOG_FRACTION = 0.25
# Processing continues while this many processed checkpoints wait for the store.
_MAX_UNDURABLE_CHECKPOINT_COUNT = 8
# After a rollback, fewer workers replay a backlog. The first epochs are all checkpoints and grow by these
# factors, so that the queues fill gradually instead of within one gap between commits.
_RECOVERY_RAMP_FACTORS = (1.0, 0.25, 0.5, 1.0, 1.0)
# Every fourth epoch is small, which reveals the fixed cost.
_BACKLOG_WORK_FACTORS = (0.3, 1.1, 1.1, 1.1)
_MIN_BACKLOG_WORK_S = 0.5
_RARE_MEASUREMENT_INTERVAL = 8 * len(_BACKLOG_WORK_FACTORS)  # epochs
_TIME_TOLERANCE_S = 1e-4


class EpochPacer:
    """One per job. Its estimates outlive rollbacks and rescales."""

    def __init__(self) -> None:
        self.max_unread_count = 0  # for StartEpoch
        self._has_unread_input = False
        self._epochs_per_stage = _INITIAL_EPOCHS_PER_STAGE  # in flight under backlog
        self._interval_s = 1.0
        self._depth = 1
        self._reader_counts: Mapping[str, int] = {}  # by source: the workers that run it
        self._worker_count = 1
        self._min_length_s = 0.1
        self._epochs_per_checkpoint = 1
        self._last_start_s = 0.0
        self._next_checkpoint_s = 0.0
        self._utilization = 0.0  # of the busiest worker
        self._queued_work_s = 0.0  # an estimate for the busiest worker
        self._is_near_record_limit = False  # the latest completed epoch read over half of MAX_RECORD_LIMIT
        self._is_first_epoch = True
        self._ramp_factors: tuple[float, ...] = ()
        self._costs = defaultdict[str, OriginCost](OriginCost)  # by origin
        # The fraction of an epoch's work that each origin with a backlog gets: below 1 if others use its workers.
        self._backlog_share = 1.0

    def configure(
        self,
        interval_s: float,
        depth: int,
        reader_counts: Mapping[str, int],
        worker_count: int,
        subtasks_per_worker: float = 1.0,
    ) -> None:
        """Adopt a new attempt or generation. Earlier measurements keep their ratio but lose most of their weight."""
        self._interval_s, self._reader_counts = interval_s, reader_counts
        # Stages that share a worker each take only a part of an epoch's length, so longer epochs, with fewer in
        # flight, have the same latency.
        max_length_s = min(_SHARED_WORKER_EPOCH_LENGTH_S, _WIDE_EPOCH_LENGTH_S * max(1.0, subtasks_per_worker / 2))
        self._min_length_s = min(max_length_s, max(_MIN_EPOCH_LENGTH_S, _EPOCH_LENGTH_PER_WORKER_S * worker_count))
        self._depth = math.ceil(depth * min(1.0, _WIDE_EPOCH_LENGTH_S / self._min_length_s))
        # After a large scale-down the old rate would fill every epoch in flight with several lengths of work.
        rate_factor = min(1.0, worker_count / self._worker_count)
        for cost in self._costs.values():
            cost.discount_measurements(rate_factor)
        self._worker_count = worker_count
        self._adapt_epoch_length()

    def start_attempt(self) -> None:
        """Make the next epoch a small checkpoint and the checkpoint after it early, so that output resumes soon."""
        self._is_first_epoch = True
        self._ramp_factors = _RECOVERY_RAMP_FACTORS if self._is_measured() else ()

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
        max_epoch_count = math.floor(self._epochs_per_stage * self._depth) + 1
        if not self.is_backlogged and not self._has_queued_work():
            max_epoch_count += math.ceil(_STALL_ALLOWANCE_S / self.epoch_length_s)
        max_checkpoint_count = _MAX_UNDURABLE_CHECKPOINT_COUNT + max_epoch_count // self._epochs_per_checkpoint
        return running_epoch_count < max_epoch_count and uncommitted_checkpoint_count < max_checkpoint_count

    def get_next_start_s(self, running_epoch_count: int) -> float:
        """Epochs start at multiples of their length, so that the checkpoints of all jobs share their writes."""
        scheduled_s = _get_next_multiple(self._last_start_s, self.epoch_length_s)
        if not self.is_backlogged:
            return scheduled_s
        # Epochs that cannot grow any more must not be spaced, which would limit the rate of cheap records.
        spacing_s = 0 if self._is_near_record_limit else self._min_length_s * _BACKLOG_EPOCH_SPACING
        return min(scheduled_s, self._last_start_s + spacing_s)

    def start_epoch(self, now_s: float) -> bool:
        """Record the start of an epoch, and return whether a checkpoint is due."""
        self._last_start_s = now_s
        is_ramping, self._ramp_factors = bool(self._ramp_factors), self._ramp_factors[1:]
        if not self._is_first_epoch and now_s < self._next_checkpoint_s - _TIME_TOLERANCE_S:
            return is_ramping
        self._next_checkpoint_s = _get_next_multiple(now_s, self._interval_s / (2 if self._is_first_epoch else 1))
        self._is_first_epoch = False
        self._adapt_epoch_length()
        return True

    def get_record_limits(self, epoch: int) -> dict[str, int]:
        """Return the number of records that each source may read in epoch, in each of its workers."""
        return {source: self.get_limit(source, epoch, count) for source, count in self._reader_counts.items()}

    def get_limit(self, origin: str, epoch: int, worker_count: int) -> int:
        """Return the number of records that each of an origin's worker_count workers may read or fire in epoch."""
        cost = self._costs.get(origin)
        if cost is None or not cost.is_measured:
            return INITIAL_RECORD_LIMIT
        factor = self._get_work_factor(cost, epoch) * (self._ramp_factors[0] if self._ramp_factors else 1.0)
        length_s = self._get_full_length_s(cost)
        record_count = factor * (length_s - cost.fixed_cost_s) * cost.get_record_rate() / worker_count
        return min(MAX_RECORD_LIMIT, math.ceil(record_count))

    def record_backlog(self, limited_source_count: int, max_unread_count: int) -> None:
        """Call it as soon as a source reports. A whole epoch completes too late: admission would oscillate."""
        min_count = _MIN_BACKLOG_FRACTION * min(self._reader_counts.values(), default=0)
        self._has_unread_input = limited_source_count > min_count
        self.max_unread_count = max_unread_count if self._has_unread_input else 0

    def record_epoch(self, total: EpochDone, span_s: float) -> None:
        """Learn from a completed epoch. span_s is the time from the previous epoch's start to its own."""
        work_s, origins = total.work_s, total.origins
        self._is_near_record_limit = any(each.record_count > MAX_RECORD_LIMIT / 2 for each in origins.values())
        self._queued_work_s = min(max(0.0, self._queued_work_s + work_s - span_s), self.epoch_length_s)
        weight = min(1.0, max(span_s, work_s) / 2.0)
        utilization = min(1.0, work_s / max(span_s, 1e-3))
        self._utilization += weight * (utilization - self._utilization)
        for removed_origin in self._costs.keys() - origins.keys():
            del self._costs[removed_origin]
        for name, origin in origins.items():
            # A firing is not limited in each worker, but by a watermark for all of them.
            record_count = origin.record_count if name in self._reader_counts else origin.total_count
            reader_count = self._reader_counts.get(name, 1)
            total_count = record_count * reader_count
            cost = self._costs[name]
            cost.record_epoch(record_count, reader_count, total_count, origin.work_s, origin.backlog_count > 0)
        if limited_times_s := [each.work_s for each in origins.values() if each.backlog_count]:
            idle_lengths = (_BACKLOG_UTILIZATION * span_s - work_s) / self._get_full_length_s()
            epochs_per_stage = self._epochs_per_stage + _WINDOW_GAIN * max(-1.0, min(1.0, idle_lengths)) / self._depth
            self._epochs_per_stage = max(1.0, min(_MAX_EPOCHS_PER_STAGE, epochs_per_stage))
            equal_share = 1 / sum(each.total_count + each.backlog_count > 0 for each in origins.values())
            self._backlog_share = min(1.0, max(equal_share, max(limited_times_s) / max(work_s, 1e-6)))

    def _is_measured(self) -> bool:
        return any(cost.is_measured for cost in self._costs.values())

    def _get_work_factor(self, cost: OriginCost, epoch: int) -> float:
        if self._is_first_epoch:
            return _FIRST_EPOCH_WORK_FACTOR
        is_overloaded = self.is_backlogged or self._has_queued_work()
        if not is_overloaded or (not cost.is_limited and any(other.is_limited for other in self._costs.values())):
            return 1 + _MAX_EXCESS_LATENCY_S / max(self._depth * self._min_length_s, _TARGET_PIPELINE_LATENCY_S)
        share = self._backlog_share if cost.is_limited else 1.0
        if self.is_backlogged and cost.limited_work_s >= _MIN_BACKLOG_WORK_S:
            # Small epochs prolong a backlog, so they are rare while the fixed cost is known not to matter.
            is_negligible = cost.is_fixed_cost_below(_MAX_FIXED_COST_FRACTION * self._min_length_s)
            if not is_negligible or epoch % _RARE_MEASUREMENT_INTERVAL == 0:
                return share * _BACKLOG_WORK_FACTORS[epoch % len(_BACKLOG_WORK_FACTORS)]
        return share

    def _has_queued_work(self) -> bool:
        return self._queued_work_s > self.epoch_length_s / 2

    def _get_full_length_s(self, *other_costs: OriginCost) -> float:
        """Return the epoch length of a fully utilized job."""
        return max(self._get_min_length_s(*other_costs), _TARGET_PIPELINE_LATENCY_S / self._depth)

    def _get_min_length_s(self, *other_costs: OriginCost) -> float:
        """The fixed cost of a window's results matters only while they fire."""
        costs = [cost for origin, cost in self._costs.items() if origin in self._reader_counts or cost.is_limited]
        fixed_cost_s = max([cost.fixed_cost_s for cost in (*costs, *other_costs)], default=0.0)
        return max(self._min_length_s, fixed_cost_s / _MAX_FIXED_COST_FRACTION)

    def _adapt_epoch_length(self) -> None:
        ideal_count = self._depth * self._utilization * self._interval_s / _TARGET_PIPELINE_LATENCY_S
        count = self._epochs_per_checkpoint
        if not 0.8 * (count - 1) <= ideal_count <= count:
            count = math.ceil(ideal_count)
        count = max(count, math.ceil(self._interval_s / _MAX_EPOCH_LENGTH_S))
        self._epochs_per_checkpoint = max(1, min(count, int(self._interval_s / self._get_min_length_s() + 1e-9)))


def _get_next_multiple(time_s: float, period_s: float) -> float:
    return (math.floor((time_s + _TIME_TOLERANCE_S) / period_s) + 1) * period_s
