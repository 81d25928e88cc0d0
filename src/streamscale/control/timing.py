"""The control loop's durations that follow the pace of the traffic."""

import msgspec


class ControlTiming(msgspec.Struct, frozen=True):
    """Wall-clock durations. The defaults suit traffic in real time."""

    shortage_hold_s: float = 1800.0  # after a shortage of capacity, no other job gets subtasks for its backlog
    # Reservations do not fall for this long after a job is started or resumed: its input may not have begun yet.
    reservation_hold_s: float = 600.0
