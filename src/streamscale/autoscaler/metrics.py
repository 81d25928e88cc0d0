"""The measurements that the policy reads. The engine, the simulator and the Flink backend all produce them."""

import msgspec

from streamscale.autoscaler.work import GroupWork

# So few key groups of this busy fraction fit in a subtask that their number decides its load.
LARGE_KEY_GROUP_SLOTS = 0.2


class OperatorMetrics(msgspec.Struct, omit_defaults=True):
    """One operator's metrics, from one worker or merged over several."""

    # Subtasks covered. Fewer than the parallelism means that the metrics are incomplete.
    subtask_count: int = 0

    # Counters, summed over the covered subtasks. They start at 0 in each (attempt, generation).
    elapsed_s: float = 0.0
    busy_s: float = 0.0  # excludes time spent waiting for a core and migrating state
    backpressured_s: float = 0.0  # sources: time during which the job's record limit left input unread
    records_in: int = 0  # sources: records read
    records_out: int = 0
    records_arrived: int = 0  # sources: growth of the end offsets
    dead_letter_count: int = 0
    fired_count: int = 0  # windows closed and timers run; not part of records_in
    firing_busy_s: float = 0.0  # the part of busy_s that was spent on them
    large_value_busy_s: float = 0.0  # the part of busy_s that read, decoded, encoded and wrote large state values
    epoch_count: int = 0
    cpu_s: float = 0.0  # thread CPU time within busy_s
    core_wait_s: float = 0.0  # time spent waiting for a core; not part of busy_s
    # Async functions: the summed duration of the calls. busy_s is then max(cpu_s, call_s / concurrency).
    call_s: float = 0.0

    # Gauges, summed over the covered subtasks.
    state_bytes: int = 0
    backlog: int = 0  # sources: unread records
    partition_count: int = 0  # sources
    due_count: int = 0  # windows and timers that are due and have not fired
    next_firing_count: int = 0  # the results that the earliest open window has so far
    large_key_group_count: int = 0  # of the operator's forward group; see LARGE_KEY_GROUP_SLOTS
    large_key_group_slots: float = 0.0  # the forward group's busy time in them

    # Gauges, the maximum over the covered subtasks, measured over the last few seconds.
    max_busy_fraction: float = 0.0
    max_key_group_busy_fraction: float = 0.0  # the share of one slot that the busiest key group takes
    hot_key: str = ""  # the most frequent key of that key group, if it has most of its records
    max_partition_backlog: int = 0
    max_backlog_partition: str = ""  # the partition that has max_partition_backlog
    age_s: float = 0.0  # age of the oldest covered measurement at JobMetrics.time_s
    window_s: float = 0.0  # the size of a window operator's windows
    source_warning: str = ""  # of any covered subtask: names a partition that is unhealthy, and why
    # The minimum over the covered subtasks: event time from the input watermark to the earliest open window's end.
    next_firing_in_s: float | None = None

    # Set by the coordinator for a forward group's first operator: the subtasks that its large key groups need to fit.
    state_parallelism: int = 0


class JobMetrics(msgspec.Struct):
    time_s: float
    attempt: int
    generation: int
    # An operator of which no subtask reported is absent.
    operators: dict[str, OperatorMetrics]
    work: list[GroupWork] = []  # for the estimate of node speeds; the policy does not read it
    freshness_s: float = 0.0  # the highest since the previous sample; 0 if only the backlogs are known
    # By forward group: converts its busy time since the previous sample to its load on nodes of normal speed.
    load_factors: dict[str, float] = {}
    speed_variation: float = 0.0  # the root mean square by which the nodes fall short of their recent speeds
    # The job waits for workers that the gauges do not show: on a wide job's slow nodes, or with a lost node's subtasks.
    has_stragglers: bool = False


def merge_operator_metrics(total: OperatorMetrics, part: OperatorMetrics, extra_age_s: float = 0.0) -> None:
    """Add the subtasks that part covers to total. extra_age_s is the time since part was received."""
    total.subtask_count += part.subtask_count
    total.elapsed_s += part.elapsed_s
    total.busy_s += part.busy_s
    total.backpressured_s += part.backpressured_s
    total.records_in += part.records_in
    total.records_out += part.records_out
    total.records_arrived += part.records_arrived
    total.dead_letter_count += part.dead_letter_count
    total.fired_count += part.fired_count
    total.firing_busy_s += part.firing_busy_s
    total.large_value_busy_s += part.large_value_busy_s
    total.epoch_count += part.epoch_count
    total.cpu_s += part.cpu_s
    total.core_wait_s += part.core_wait_s
    total.call_s += part.call_s
    total.due_count += part.due_count
    total.next_firing_count += part.next_firing_count
    total.large_key_group_count += part.large_key_group_count
    total.large_key_group_slots += part.large_key_group_slots
    total.state_bytes += part.state_bytes
    total.backlog += part.backlog
    total.partition_count += part.partition_count
    total.max_busy_fraction = max(total.max_busy_fraction, part.max_busy_fraction)
    total.age_s = max(total.age_s, part.age_s + extra_age_s)
    total.window_s = max(total.window_s, part.window_s)
    total.source_warning = total.source_warning or part.source_warning
    if part.next_firing_in_s is not None and (
        total.next_firing_in_s is None or part.next_firing_in_s < total.next_firing_in_s
    ):
        total.next_firing_in_s = part.next_firing_in_s
    if part.max_key_group_busy_fraction > total.max_key_group_busy_fraction:
        total.max_key_group_busy_fraction, total.hot_key = part.max_key_group_busy_fraction, part.hot_key
    if part.max_partition_backlog > total.max_partition_backlog:
        total.max_partition_backlog = part.max_partition_backlog
        total.max_backlog_partition = part.max_backlog_partition
