"""Reads the state of single keys from a checkpoint, outside of any worker."""

from collections.abc import Iterator, Sequence
from contextlib import closing, contextmanager
from pathlib import Path
from tempfile import TemporaryDirectory
from typing import Any

import numpy as np

from streamscale.checkpoint.references import SegmentRef
from streamscale.engine.collections.elements import Collection
from streamscale.engine.operators.base import StatefulOperator
from streamscale.engine.operators.batch_state import BYTES_TYPE, BatchState, open_state
from streamscale.engine.operators.joins import JoinOperator
from streamscale.engine.operators.key_states import KeyContext, StateType, open_key_states
from streamscale.engine.operators.step import OperatorStep
from streamscale.engine.operators.tables import TableOperator
from streamscale.engine.operators.window import WindowOperator
from streamscale.engine.state.disk_quota import DiskQuota
from streamscale.engine.state.store import StateStore
from streamscale.graph.assignment import KeyGroupMask
from streamscale.protocol.worker import EpochWatermark
from streamscale.records.batch import Array, Key, build_keys
from streamscale.storage.base import RangeReader

_UNLIMITED_DISK_BYTES = 1 << 60


class _NoObjects:
    read_thread_count = 1

    def get_ranges(self, path: str, ranges: Sequence[tuple[int, int]]) -> list[bytes]:
        raise AssertionError(f"exported key groups refer to no object, but {path} was read")


def export_key_groups(
    reader: RangeReader, name: str, schema: dict[str, str], epoch: int, mask: KeyGroupMask, segments: list[SegmentRef]
) -> list[bytes]:
    """Return the key groups of an operator's checkpoint, as the chunks of a handover. It runs no job code."""
    with _open_store(reader, name, schema, len(mask)) as store:
        store.restore(epoch, mask, segments, lazy=False)
        return store.export_changes(mask, since_epoch=0)


def describe_keys(
    name: str, operator: StatefulOperator, epoch: int, mask: KeyGroupMask, chunks: list[bytes], keys: Sequence[Key]
) -> list[dict[str, Any]]:
    """Return an entry for each of keys that has state in chunks, or for each of its open windows."""
    with _open_store(_NoObjects(), name, operator.schema, len(mask)) as operator.store:
        operator.store.accept_handover(mask, epoch, chunks)
        operator.store.begin_epoch(epoch + 1)
        return [entry for key in keys for entry in _describe_key(operator, key)]


@contextmanager
def _open_store(reader: RangeReader, name: str, schema: dict[str, str], key_group_count: int) -> Iterator[StateStore]:
    with TemporaryDirectory(prefix="streamscale-state-") as directory:
        quota = DiskQuota(Path(directory), _UNLIMITED_DISK_BYTES)
        with closing(StateStore(name, schema, key_group_count, Path(directory), quota, reader, lambda: None)) as store:
            yield store


def _describe_key(operator: StatefulOperator, key: Key) -> Iterator[dict[str, Any]]:
    ends_ms = _list_window_ends_ms(operator) if isinstance(operator, WindowOperator) else None
    if ends_ms is not None and not len(ends_ms):
        return
    with open_state(operator, build_keys([key] * (1 if ends_ms is None else len(ends_ms))), ends_ms) as state:
        entries = _describe_entries(operator, state)
        for index in np.flatnonzero(~state.is_new)[np.argsort(state.first_indexes[~state.is_new])].tolist():
            window = {} if ends_ms is None else {"window_end_ms": int(ends_ms[state.first_indexes[index]])}
            yield {"key": key, **window, **entries[index]}
        state.delete(state.is_new)


def _list_window_ends_ms(operator: WindowOperator) -> Array:
    """A row's identity includes the end of its window or pane, which one of the engine's own columns holds."""
    names = [name for name, dtype in operator.schema.items() if name.startswith("_") and dtype == "<i8"]
    chunks = [chunk for name in names for chunk in operator.store.scan_column(name)]
    return np.unique(np.concatenate([np.zeros(0, np.int64), *chunks]))


def _describe_entries(operator: StatefulOperator, state: BatchState) -> list[dict[str, Any]]:
    if isinstance(operator, JoinOperator):
        return [{"state": each} for each in operator.list_records(state)]
    if isinstance(operator, TableOperator):
        return [{"state": each} for each in operator.list_rows(state)]
    state_type: StateType | None = getattr(operator, "state_type", None)
    if state_type is None:
        columns = {
            name: state[name] if dtype == BYTES_TYPE else state[name].tolist()
            for name, dtype in operator.schema.items()
            if not name.startswith("_")
        }
        return [{"state": {name: values[index] for name, values in columns.items()}} for index in range(len(state))]
    step = OperatorStep(0, EpochWatermark(), lambda *_: None, lambda: None)
    with open_key_states(state_type, state, "fail", step) as states:
        return [_describe_context(context, state_type) for context in states.contexts]


def _describe_context(context: KeyContext[Any], state_type: StateType) -> dict[str, Any]:
    entry = {"state": context.state.copy() if isinstance(context.state, Collection) else context.state}
    if state_type.has_timers:
        entry["timers_ms"] = sorted({*context.timers, *([] if context.timer_ms is None else [context.timer_ms])})
    if state_type.has_processing_timers:
        entry["processing_timers_ms"] = list(context.processing_timers)
    return entry
