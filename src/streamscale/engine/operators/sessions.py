"""Session windows. A key's state is its open sessions in time order. See journal/sliding-and-session-windows.md."""

from functools import reduce
from types import GenericAlias
from typing import Any

from streamscale.engine.collections.elements import is_collection_type
from streamscale.engine.operators.deferred_results import build_results, select_timely_records
from streamscale.engine.operators.key_states import KeyContext, StateType
from streamscale.engine.operators.keyed import TimerOperator
from streamscale.engine.operators.step import ErrorPolicy, OperatorStep
from streamscale.engine.operators.window_functions import Window, WindowFunctions
from streamscale.errors import InvalidInputError
from streamscale.records.batch import Array, Key
from streamscale.records.ordering import OrderedBatch

_Session = tuple[int, int, Any]  # the time of its first record, that of its last plus the gap, and its state
_ClosedSession = tuple[Key, int, int, Any]


class SessionOperator(TimerOperator):
    """Its timers emit the closed sessions, to which it then applies the result function."""

    def __init__(self, name: str, gap_ms: int, functions: WindowFunctions, on_error: ErrorPolicy) -> None:
        if is_collection_type(functions.create_state):
            raise InvalidInputError(f"state of session window {name!r} is a collection; use a dict, list or set")
        sessions_type = GenericAlias(list, GenericAlias(tuple, (int, int, functions.create_state)))
        super().__init__(self._add_record, StateType(sessions_type, name, has_timers=True), on_error, _close_session)
        self.functions = functions
        self._gap_ms = gap_ms

    def describe_state(self) -> list[str]:
        return [f"sessions with a gap of {self._gap_ms} ms"]

    def process_records(self, records: OrderedBatch, step: OperatorStep) -> OrderedBatch:
        records = select_timely_records(records, self._gap_ms, "its session closed at", step)
        return self._build_results(super().process_records(records, step), step) if records else records

    def _fire_rows(self, rows: Array, step: OperatorStep) -> OrderedBatch:
        return self._build_results(super()._fire_rows(rows, step), step)

    def _count_final_timer(self, context: KeyContext[Any]) -> None:
        """Each timer removes a session, so they come to an end."""

    def _add_record(self, record: Any, context: KeyContext[list[_Session]]) -> None:
        start_ms, end_ms, state = context.time_ms, context.time_ms + self._gap_ms, None
        sessions = context.state = context.state or []
        last = len(sessions)
        while last and sessions[last - 1][0] >= end_ms:
            last -= 1
        first = last
        while first and sessions[first - 1][1] > start_ms:
            first -= 1
        if first < last:
            start_ms, end_ms, state = (
                min(start_ms, sessions[first][0]),
                max(end_ms, sessions[last - 1][1]),
                sessions[first][2],
            )
            if first + 1 < last:
                state = reduce(self.functions.merge_states, [each[2] for each in sessions[first:last]])
        sessions[first:last] = [(start_ms, end_ms, self.functions.fold_record(state, record))]
        context.timer_ms = sessions[0][1]

    def _build_results(self, arguments: OrderedBatch, step: OperatorStep) -> OrderedBatch:
        def build_result(session: _ClosedSession) -> Any:
            return self.functions.result(Window(*session[:3]), session[3])

        def describe_session(session: _ClosedSession) -> dict[str, Any]:
            return Window(*session[:3])._asdict() | {"state": session[3]}

        return build_results(build_result, describe_session, arguments, step, self.on_error)


def _close_session(context: KeyContext[list[_Session]]) -> list[_ClosedSession]:
    assert context.state
    closed, *remaining = context.state
    context.state, context.timer_ms = remaining or None, remaining[0][1] if remaining else None
    return [(context.key, *closed)]
