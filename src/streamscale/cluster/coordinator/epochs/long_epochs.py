"""Long epochs for the small jobs of a fleet, and polls instead of epochs for the idle ones. No I/O.

Most of a small job's CPU time is the fixed cost of its epochs. This schedule only omits epochs that the pacer would
start, and only while that delays no record, window or timer beyond the freshness target. See journal/long-epochs.md.
"""

import math
import zlib

from streamscale.cluster.coordinator.epochs.acknowledgements import OpenEpoch
from streamscale.cluster.records import JobRecord
from streamscale.protocol.worker import EpochDone, PollSources, SourcesPolled

# With fewer jobs in the cluster, long epochs would spend freshness without saving a machine.
MIN_FLEET_JOB_COUNT = 10
# A job's metrics arrive once per epoch, and the policy takes older ones for stale.
MAX_PERIOD_S = 3
# Of the freshness target: the time to process and commit an epoch, to fire what it made due, or to fail over.
_RESERVE_S = 2.0
# A job becomes small below the first load, in busy slots, and stays so up to the second.
_SMALL_SLOTS, _MAX_SMALL_SLOTS = 0.05, 0.07
# Compactions, key group sizes and the warnings of sources wait for an epoch.
MAX_POLLING_S = 60.0
_TIME_TOLERANCE_S = 1e-4


def is_small_fleet_job(busy_slots: float, job_count: int) -> bool:
    """job_count is that of the cluster."""
    return busy_slots <= _MAX_SMALL_SLOTS and job_count >= MIN_FLEET_JOB_COUNT


class LongEpochSchedule:
    """One per attempt. A tick is a multiple of period_s, shifted by the job's phase so that jobs take turns."""

    def __init__(self) -> None:
        self.period_s = 0.0  # 0 while the pacer alone decides
        self._phase_s = 0
        self._lengthens_epochs = False  # False with a fixed checkpoint interval, which only allows polls
        self._is_small = False
        self._started_at_s = 0.0  # of the latest epoch or poll
        self._poll_started_at_s: float | None = None  # while a reply is outstanding
        self._poll_count = 0
        self._has_polled_input = False
        self._was_checkpoint = True  # the latest epoch
        self._is_checkpoint_deferred = False  # from the latest epoch to its follow-up
        self._follow_up_count = 0  # the epochs since the last tick that only fire results
        # From the latest epoch's report, until the next epoch starts.
        self._needs_follow_up = False
        self._results_expected_at_s = math.inf  # if event time follows the clock
        self._unread_since_s = math.inf
        self._may_poll_until_s = -math.inf
        self._input_at_s = math.inf  # the start of the latest epoch with input, or of the first

    def update_period(self, record: JobRecord, busy_slots: float, job_count: int, is_steady: bool) -> None:
        """is_steady is whether the job has a single worker, and no backlog, stall or rescale."""
        self._is_small = busy_slots <= (_MAX_SMALL_SLOTS if self._is_small else _SMALL_SLOTS)
        period_s: float = min(MAX_PERIOD_S, math.floor(record.settings.freshness_target_s - _RESERVE_S))
        self._lengthens_epochs = not record.has_fixed_interval
        if record.has_fixed_interval:
            period_s = min(period_s, math.floor(record.checkpoint_interval_s))
        is_enabled = is_steady and self._is_small and job_count >= MIN_FLEET_JOB_COUNT and period_s >= 1
        self.period_s = period_s if is_enabled else 0.0
        self._phase_s = zlib.crc32(record.name.encode()) % int(period_s) if is_enabled else 0

    @property
    def spacing_s(self) -> float:
        """The regular time between epochs, or 0 if the pacer decides it."""
        return self.period_s if self._lengthens_epochs else 0.0

    @property
    def _needs_checkpoint(self) -> bool:
        """Whether the next epoch starts at once, and is a checkpoint."""
        may_follow_up = self.spacing_s > 1 or self._is_checkpoint_deferred
        return self._has_polled_input or (self._needs_follow_up and may_follow_up)

    def get_next_start_s(self, paced_start_s: float, is_settled: bool) -> float:
        """Return when the next epoch or poll starts. is_settled is whether all work is committed and published."""
        if self._needs_checkpoint:
            return -math.inf
        # The last epochs of a backlog are no checkpoints, and their records must not wait for another period.
        if not self.period_s or (self._lengthens_epochs and not self._was_checkpoint):
            return paced_start_s
        if self._poll_started_at_s is not None:  # A worker that does not reply must show as a stalled epoch.
            return self._poll_started_at_s + self.period_s
        tick_count = math.floor((self._started_at_s - self._phase_s + _TIME_TOLERANCE_S) / self.period_s) + 1
        tick_s = tick_count * self.period_s + self._phase_s
        if not (self._lengthens_epochs or self.can_poll(tick_s, is_settled)):
            return max(paced_start_s, math.floor(self._started_at_s) + 1.0)
        return max(paced_start_s, min(tick_s, self._unread_since_s + self.period_s))

    def can_poll(self, now_s: float, is_settled: bool) -> bool:
        is_awaiting_epoch = self._has_polled_input or self._poll_started_at_s is not None
        return bool(self.period_s) and is_settled and not is_awaiting_epoch and now_s < self._may_poll_until_s

    def start_poll(self, attempt: int, now_s: float) -> PollSources:
        self._started_at_s = self._poll_started_at_s = now_s
        self._poll_count += 1
        return PollSources(attempt, self._poll_count, self.period_s)

    def finish_poll(self, reply: SourcesPolled) -> float | None:
        """Return a time up to which the job has no input, if the poll shows one."""
        if self._poll_started_at_s is None or reply.poll_number != self._poll_count:
            return None
        started_at_s, self._poll_started_at_s = self._poll_started_at_s, None
        self._has_polled_input = reply.needs_epoch
        if reply.needs_epoch:  # It may have found only a later watermark.
            self._input_at_s = started_at_s
        return None if reply.needs_epoch else started_at_s

    def start_epoch(self, now_s: float, is_checkpoint_due: bool) -> bool:
        """Return whether the epoch is a checkpoint. One that will probably need a follow-up leaves that to it."""
        is_forced = self._needs_checkpoint
        self._is_checkpoint_deferred = self.spacing_s > 1 and not is_forced and now_s >= self._results_expected_at_s
        self._follow_up_count = self._follow_up_count + 1 if self._needs_follow_up else 0
        self._started_at_s, self._poll_started_at_s = now_s, None
        self._has_polled_input = self._needs_follow_up = False
        self._unread_since_s = self._results_expected_at_s = math.inf
        self._may_poll_until_s = -math.inf
        self._was_checkpoint = is_forced or (is_checkpoint_due and not self._is_checkpoint_deferred)
        return self._was_checkpoint

    def record_epoch(self, epoch: OpenEpoch, total: EpochDone, record: JobRecord) -> None:
        """Learn from the latest epoch that was started."""
        has_fired = any(total.origins[name].total_count for name in total.due_ranges.keys() & total.origins.keys())
        has_input = any([total.total_records_read, *total.offsets.values(), *total.discovered_partitions.values()])
        if has_input or self._input_at_s == math.inf:
            self._input_at_s = epoch.started_at_s
        self._unread_since_s = math.inf if total.unread_since_s is None else total.unread_since_s
        times = total.source_times.values()
        follows_clock = any(each.has_append_times for each in times)
        # Without input, a watermark moves only with the clock, when an idle timeout ends, or as a poll reports.
        timeout_s = max([each.idle_timeout_s for each in times], default=0.0) + 2 * MAX_PERIOD_S
        may_advance = follows_clock or has_fired or epoch.started_at_s <= self._input_at_s + timeout_s
        due_ms = _find_next_due_ms(epoch, total, record) if may_advance else math.inf
        latest_ms = max([each.latest_ms for each in times], default=-math.inf)
        # The next epoch fires what this one made due. If an idle timeout has ended, only the one after that does.
        if self._follow_up_count == 0:
            self._needs_follow_up = due_ms <= latest_ms
        elif self._follow_up_count == 1 and not has_fired:
            self._needs_follow_up = any(due_ms <= (each.active_ms or each.latest_ms) for each in times)
        self._needs_follow_up |= self._is_checkpoint_deferred
        if epoch.started_at_s - self._input_at_s < MAX_PERIOD_S:
            self._results_expected_at_s = epoch.started_at_s + (due_ms - latest_ms) / 1000
        has_changes = has_input or has_fired or total.segments or total.outputs or total.partition_states
        if epoch.start.is_checkpoint and not has_changes and total.unread_since_s is None and due_ms > latest_ms:
            due_in_s = (due_ms - latest_ms) / 1000 - MAX_PERIOD_S if follows_clock else math.inf
            if total.processing_due_ms:
                due_in_s = min(due_in_s, (min(total.processing_due_ms) - epoch.start.coordinator_time_ms) / 1000)
            self._may_poll_until_s = epoch.started_at_s + min(MAX_POLLING_S, due_in_s)


def _find_next_due_ms(epoch: OpenEpoch, total: EpochDone, record: JobRecord) -> float:
    """Return an event time before which no window or timer that the epoch left is due."""
    due_ms = min([each.first_ms for ranges in total.due_ranges.values() for each in ranges], default=math.inf)
    for name in total.due_ranges:
        if record.graph.operators_by_name[name].kind == "keyed":  # Only its near timers are reported.
            watermark = total.in_band_watermarks.get(name, epoch.start.watermarks[name])
            due_ms = min(due_ms, watermark.input_ms + watermark.lookahead_ms + 1)
    return due_ms
