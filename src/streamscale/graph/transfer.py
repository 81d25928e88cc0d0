"""The cost of moving state, for the policy, the scheduler, the coordinator and the simulator.

See journal/transfer-model.md.
"""

# The busy fraction that a worker reaches under backlog. Its I/O threads, its agent and the kernel take the rest.
MAX_BUSY_FRACTION = 0.95
# The rate of one node's link, or of the checkpoint store, until it has been measured.
DEFAULT_LINK_BYTES_PER_S = 100e6
# If a worker would send and receive more, new owners read from the checkpoint store. This bounds the copies that a
# slow new owner holds in memory, and the old owners' time for encoding them.
MAX_PEER_COPY_BYTES = 256 << 20
# If no node receives this much state, a scale-up's prefetch takes about as long as the additional switch to an
# interim assignment would delay it.
MIN_INTERIM_BYTES = 128 << 20
# The sender and the receiver each spend this CPU time.
_CPU_S_PER_BYTE = 3e-9
_CPU_S_PER_KEY = 0.5e-6
# If less is idle, a transfer takes this fraction of a slot until its records are MAX_ADDED_LAG_S behind.
_BURST_FRACTION = 0.15
MAX_ADDED_LAG_S = 0.6
_MIN_IDLE_FRACTION = 0.02  # which it gets even from a saturated worker
# The most that a transfer takes of a busy worker when it costs more than estimated, or relieves the job.
MAX_TRANSFER_FRACTION = 0.4


def estimate_transfer_cpu_s(size_bytes: float, key_count: float = 0) -> float:
    return size_bytes * _CPU_S_PER_BYTE + key_count * _CPU_S_PER_KEY


def estimate_transfer_s(
    size_bytes: float,
    busy_fraction: float = 0.0,
    slot_count: int = 1,
    key_count: float = 0,
    link_bytes_per_s: float = DEFAULT_LINK_BYTES_PER_S,
) -> float:
    """Return the time in which slot_count workers on one link, each busy_fraction busy, send or receive size_bytes."""
    cpu_s = estimate_transfer_cpu_s(size_bytes, key_count) / slot_count
    idle_fraction = max(MAX_BUSY_FRACTION - busy_fraction, _MIN_IDLE_FRACTION)
    return max(
        size_bytes / link_bytes_per_s,
        cpu_s / max(idle_fraction, _BURST_FRACTION),
        (cpu_s - MAX_ADDED_LAG_S) / idle_fraction,
    )
