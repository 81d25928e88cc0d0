"""Exponential back-off."""

_MAX_EXPONENT = 64  # a larger power could overflow a float


def compute_backoff_s(failure_count: int, initial_s: float, max_s: float) -> float:
    """Return 0 without a failure, initial_s after one, and twice as much after each further one, up to max_s."""
    return min(max_s, initial_s * 2.0 ** min(failure_count - 1, _MAX_EXPONENT)) if failure_count > 0 else 0.0
