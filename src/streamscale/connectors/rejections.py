"""Finds the records for which a destination rejects a whole part."""

from collections.abc import Callable

from streamscale.api.connectors import OutputPart, RejectedRecordsError

_MAX_REASON_LENGTH = 500


class InvalidValuesError(RejectedRecordsError):
    """The records' own values are invalid, so no other sink's output can make them valid."""


def find_rejections(
    part: OutputPart, write_rows: Callable[[slice], object], error_types: tuple[type[Exception], ...]
) -> dict[int, str]:
    """Return the reasons by record index, by bisection.

    Slices are written in record order, so that of two conflicting records the later one is rejected.
    """
    reasons: dict[int, str] = {}
    pending = [(0, len(part.batch))]
    while pending and len(reasons) < part.max_rejection_count:
        start, end = pending.pop()
        try:
            write_rows(slice(start, end))
        except error_types as error:
            if end - start > 1:
                middle = (start + end) // 2
                pending += [(middle, end), (start, middle)]
            else:
                reasons[start] = str(error)[:_MAX_REASON_LENGTH]
    return reasons
