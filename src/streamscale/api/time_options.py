"""Validates the options in seconds that operators take, and selects the operator for a window's shape."""

from numbers import Real

from streamscale.engine.operators.combining import MergingWindowOperator
from streamscale.engine.operators.key_states import StateType
from streamscale.engine.operators.sessions import SessionOperator
from streamscale.engine.operators.sliding import MAX_OVERLAP_COUNT, MergingSlidingWindowOperator, SlidingWindowOperator
from streamscale.engine.operators.step import ErrorPolicy
from streamscale.engine.operators.window import RecordWindowOperator
from streamscale.engine.operators.window_functions import WindowFunctions
from streamscale.errors import InvalidInputError

_MAX_DURATION_S = 1e14


def convert_duration(description: str, duration_s: object, minimum_s: float = 0.001) -> int:
    """Return milliseconds."""
    if (
        isinstance(duration_s, bool)
        or not isinstance(duration_s, Real)
        or not minimum_s <= float(duration_s) < _MAX_DURATION_S
    ):
        raise InvalidInputError(
            f"{description} is {duration_s!r}; expected a finite value of at least {minimum_s:g}, "
            f"and below {_MAX_DURATION_S:g}"
        )
    return round(float(duration_s) * 1000)


def convert_interval(description: str, bounds_s: object) -> tuple[int, int]:
    """Return milliseconds."""
    if isinstance(bounds_s, tuple | list) and len(bounds_s) == 2:
        lower_ms, upper_ms = (
            convert_duration(f"a bound in {description}", each, -_MAX_DURATION_S) for each in bounds_s
        )
        if lower_ms <= upper_ms:
            return lower_ms, upper_ms
    raise InvalidInputError(f"{description} is {bounds_s!r}; expected a lower and an upper bound, such as (0, 60)")


def create_window(
    name: str,
    size_s: float | None,
    slide_s: float | None,
    gap_s: float | None,
    functions: WindowFunctions,
    combine: bool,
    on_error: ErrorPolicy,
) -> RecordWindowOperator | SessionOperator:
    if gap_s is not None:
        if size_s is not None or slide_s is not None or combine:
            raise InvalidInputError(f"window {name!r} has gap_s, so it cannot have size_s, slide_s or combine")
        return SessionOperator(name, convert_duration(f"gap_s of window {name!r}", gap_s), functions, on_error)
    size_ms = convert_duration(f"size_s of window {name!r}", size_s)
    slide_ms = size_ms if slide_s is None else convert_duration(f"slide_s of window {name!r}", slide_s)
    if not slide_ms <= size_ms <= MAX_OVERLAP_COUNT * slide_ms:
        raise InvalidInputError(
            f"slide_s of window {name!r} is {slide_s!r}; expected at most its size_s, {size_s!r}, "
            f"and at least 1/{MAX_OVERLAP_COUNT} of that"
        )
    arguments = functions, StateType(functions.create_state, name), on_error
    if slide_ms == size_ms:
        return (MergingWindowOperator if combine else RecordWindowOperator)(size_ms, *arguments)
    return (MergingSlidingWindowOperator if combine else SlidingWindowOperator)(size_ms, slide_ms, *arguments)
