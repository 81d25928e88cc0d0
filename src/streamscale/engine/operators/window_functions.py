"""The job's functions for a per-record window of any shape."""

from collections.abc import Callable
from typing import Any, NamedTuple

from streamscale.engine.collections.elements import Collection, is_collection_type
from streamscale.records.batch import Key


class Window(NamedTuple):
    key: Key
    start_ms: int
    end_ms: int


class WindowFunctions:
    def __init__(
        self,
        create_state: Callable[..., Any],
        add: Callable[[Any, Any], Any],
        merge: Callable[[Any, Any], Any] | None,
        result: Callable[[Window, Any], Any],
    ) -> None:
        self.create_state, self.add, self.merge, self.result = create_state, add, merge, result
        self._is_collection = is_collection_type(create_state)

    def fold_record(self, state: Any, record: Any) -> Any:
        """Return state, or a new one if that is None, with record added. A collection must belong to no store."""
        return self._validate_state(self.add(self.create_state() if state is None else state, record), "add")

    def merge_states(self, first: Any, second: Any) -> Any:
        assert self.merge is not None
        return self._validate_state(self.merge(first, second), "merge")

    def _validate_state(self, state: Any, function_name: str) -> Any:
        if state is None:
            raise TypeError(f"the window's {function_name} function returned None; expected the new state")
        if self._is_collection:
            state = state if isinstance(state, Collection) else self.create_state(state)
            state.store_elements()
        return state
