"""Keeps Python's cycle collector from traversing a batch's records, which reference counting frees anyway."""

import gc

_DEFERRED_THRESHOLD = 500_000  # live container objects; Python's default is 700

_saved_thresholds: list[tuple[int, int, int]] = []  # empty unless collection is deferred


def defer_cycle_collection() -> None:
    if not _saved_thresholds:
        _saved_thresholds.append(gc.get_threshold())
        gc.set_threshold(_DEFERRED_THRESHOLD)


def resume_cycle_collection() -> None:
    """A collection that has become due runs now, so cyclic garbage does not accumulate."""
    if _saved_thresholds:
        gc.set_threshold(*_saved_thresholds.pop())
