"""The control loop's durations that follow the pace of the traffic."""

import msgspec


class ControlTiming(msgspec.Struct, frozen=True):
    """Wall-clock durations. The defaults suit traffic in real time."""

    # After a step in traffic the policy scales up within this time. A migration in flight would delay that.
    migration_delay_s: float = 10.0
    # A slow node is replaced after this time, or after a node's start-up time if that is longer: a slowdown that has
    # not lasted as long will probably end before the replacement arrives.
    slow_node_timeout_s: float = 60.0
    refusal_back_off_s: float = 60.0  # until a change that did not fit is placed again
    shortage_hold_s: float = 1800.0  # after a shortage of capacity, no other job gets subtasks for its backlog
    # Reservations do not fall for this long after a job is started or resumed: its input may not have begun yet.
    reservation_hold_s: float = 600.0
    consolidation_interval_s: float = 60.0
    consolidation_retry_s: float = 600.0  # for a job whose subtasks did not fit elsewhere
    growth_cooldown_s: float = 600.0  # from a node request to the next consolidation
    small_job_cooldown_s: float = 300.0  # from a job's move to its next consolidation
    large_job_cooldown_s: float = 1800.0  # its own rescales consolidate it
