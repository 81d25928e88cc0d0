"""Reads the KeyContext of each key of a batch from its row, and writes it back.

A key's stored value is that of its ValueCodec or, with a collection, a TTL or a set of timers, a KeyHeader.
"""

import time
from collections.abc import Callable, Iterable, Iterator
from contextlib import contextmanager
from itertools import count, repeat
from types import GeneratorType
from typing import Any, Generic, TypeVar

import msgspec
import numpy as np

from streamscale.engine.collections.elements import Collection, CollectionType, is_collection_type
from streamscale.engine.collections.pages import PageCache, unwrap_page_errors
from streamscale.engine.collections.subkeys import PROCESSING_TIMER_PREFIX, TIMER_PREFIX
from streamscale.engine.collections.timers import TimerSet
from streamscale.engine.collections.tree import EMPTY_PAGE, MAX_PREFETCHED_PAGE_COUNT, KeyHeader, PageTree
from streamscale.engine.operators.batch_state import (
    DUE_COLUMN,
    PROCESSING_DUE_COLUMN,
    TIMER_SCHEMA,
    BatchState,
    open_pages,
    read_patched_values,
    write_patched_values,
)
from streamscale.engine.operators.step import ErrorPolicy, OperatorStep, validate_emitted
from streamscale.engine.operators.value_codec import KEY_HEADER_PREFIX, VALUE_COLUMN, VALUE_SCHEMA, ValueCodec
from streamscale.engine.state.omitted_defaults import encode_defaults
from streamscale.engine.state.schema import encode_schema
from streamscale.errors import InvalidInputError
from streamscale.records.batch import Array, Key

State = TypeVar("State")

_MIN_READ_FRACTION = 1 / 4
_LARGE_VALUE_BYTES = 1000  # the mean size from which a collection would be faster
NO_TIMER_MS = 2**63 - 1
NO_TIMER_FUNCTION = "the function set timer_ms or added to timers, but the operator has no on_timer function"

_encode_header = msgspec.msgpack.Encoder().encode
_decode_header = msgspec.msgpack.Decoder(KeyHeader).decode


class KeyContext(msgspec.Struct, Generic[State], gc=False):
    """One key, as a per-record function sees it. The function may assign state and timer_ms."""

    key: Key
    state: State | None  # None for a new key, or an empty collection; assign None to remove the state
    timer_ms: int | None = None  # an event time at which on_timer runs for this key
    time_ms: int = 0  # the event time of the current record or timer; read-only
    processing_time_ms: int = 0  # the time of the current processing timer, or else the clock at the epoch's start
    _input_end_ms: int = NO_TIMER_MS
    _pages: PageCache | None = None
    _key_index: int = 0
    _tree: PageTree | None = None  # None for a key without a KeyHeader
    _collection: Collection | None = None

    def __repr__(self) -> str:
        return f"KeyContext(key={self.key!r}, state={self.state!r}, timer_ms={self.timer_ms}, time_ms={self.time_ms})"

    @property
    def has_input_ended(self) -> bool:
        """Whether time_ms is after the last record of a bounded input. A periodic timer must then stop."""
        return self.time_ms > self._input_end_ms

    @property
    def timers(self) -> TimerSet:
        """Further event times at which on_timer runs for this key."""
        return TimerSet(_open_tree(self), TIMER_PREFIX)

    @property
    def processing_timers(self) -> TimerSet:
        """The clock times at which on_processing_timer runs for this key."""
        return TimerSet(_open_tree(self), PROCESSING_TIMER_PREFIX)


RecordFunction = Callable[[Any, KeyContext[State]], Iterable[Any] | None]
TimerFunction = Callable[[KeyContext[State]], Iterable[Any] | None]


class StateType:
    """What an operator stores for each key, and what that requires of each call."""

    def __init__(
        self,
        declared_type: Any,
        operator: str = "state",
        ttl_ms: int | None = None,
        has_timers: bool = False,
        has_processing_timers: bool = False,
    ) -> None:
        self.ttl_ms, self.has_timers, self.has_processing_timers = ttl_ms, has_timers, has_processing_timers
        self.is_timed = bool(ttl_ms or has_timers or has_processing_timers)  # DUE_COLUMN then has find_due_ms
        self.columns = VALUE_SCHEMA | (TIMER_SCHEMA if self.is_timed else {})
        self.columns |= {PROCESSING_DUE_COLUMN: "<i8"} if has_processing_timers else {}
        try:
            is_collection = is_collection_type(declared_type)
            self.collection = CollectionType(declared_type, operator, ttl_ms) if is_collection else None
            # An earlier version of the job may have stored the elements of a collection in one value of this type.
            plain_type = self.collection.plain_type if self.collection else declared_type
            self.schema = encode_schema(plain_type, is_collection)
            self.codec = ValueCodec(plain_type, operator)
        except (InvalidInputError, TypeError) as error:
            raise InvalidInputError(
                f"state type {declared_type!r} of operator {operator!r} cannot be stored: {error.__cause__ or error}"
            ) from error
        self.defaults = encode_defaults(plain_type)
        self.reads_pages = True  # whether the latest batch did so for many keys; one that only appends does not

    def wrap_function(self, function: RecordFunction[Any], is_timer: bool = False) -> RecordFunction[Any]:
        """Return a function that also completes the changes of each call."""

        def call_with_collection(record: Any, context: KeyContext[Any]) -> Iterator[Any]:
            collection = context._collection
            assert collection is not None
            collection.time_ms = context.time_ms
            if (emitted := function(record, context)) is not None:
                yield from emitted if type(emitted) is GeneratorType else validate_emitted(emitted)
            if (assigned := context.state) is not context._collection:
                collection.replace_elements(collection.plain_class() if assigned is None else assigned)
                context.state = collection
            collection.store_elements()

        def call_with_ttl(record: Any, context: KeyContext[Any]) -> Iterator[Any]:
            if (emitted := function(record, context)) is not None:
                yield from validate_emitted(emitted)
            header = _open_tree(context).header
            if context.state is None:
                header.ttl_start_ms = None
            elif header.ttl_start_ms is None or (header.ttl_start_ms < context.time_ms and not is_timer):
                header.ttl_start_ms = context.time_ms

        return call_with_collection if self.collection else call_with_ttl if self.ttl_ms else function

    def find_due_ms(self, context: KeyContext[Any]) -> int:
        """Return the event time of the key's next timer or expiry, or NO_TIMER_MS."""
        due_ms = NO_TIMER_MS if context.timer_ms is None else int(context.timer_ms)
        if tree := context._tree:
            if tree.header.first_timer_ms is not None:
                due_ms = min(due_ms, tree.header.first_timer_ms)
            if self.ttl_ms and tree.header.ttl_start_ms is not None:
                due_ms = min(due_ms, tree.header.ttl_start_ms + self.ttl_ms)
        return due_ms

    def expire_state(self, _record: None, context: KeyContext[Any]) -> None:
        """Remove the state whose TTL ends at context.time_ms or before."""
        header, limit_ms = _open_tree(context).header, context.time_ms - (self.ttl_ms or 0)
        if header.ttl_start_ms is not None and header.ttl_start_ms <= limit_ms:
            if context._collection is None:
                context.state = header.ttl_start_ms = None
            else:
                context._collection.expire_elements(limit_ms)


class KeyStates:
    """The contexts of a BatchState's keys. See open_key_states."""

    def __init__(self, state_type: StateType, state: BatchState, on_error: ErrorPolicy, step: OperatorStep) -> None:
        self.batch_state = state
        self.contents = read_patched_values(state, VALUE_COLUMN)
        # Otherwise the store changes only in write_contexts.
        self.writes_early = state_type.collection is not None
        self.write_s = 0.0  # the duration of write_contexts
        self._type = state_type
        self._pages = open_pages(state, VALUE_COLUMN, self.writes_early, is_undoable=on_error != "fail")
        timers_ms: Iterable[int | None] = repeat(None)
        if state_type.is_timed:
            due_times_ms = np.where(state.is_new, NO_TIMER_MS, state[DUE_COLUMN]).tolist()
            timers_ms = [None if each == NO_TIMER_MS else each for each in due_times_ms]
        has_headers = self.writes_early or (
            state_type.is_timed and any(map(bytes.startswith, self.contents, repeat(KEY_HEADER_PREFIX)))
        )
        values = repeat(None) if has_headers else state_type.codec.decode_values(self.contents)
        end_ms = NO_TIMER_MS if step.watermark.input_end_ms is None else step.watermark.input_end_ms
        fields = timers_ms, repeat(0), repeat(step.processing_time_ms), repeat(end_ms), repeat(self._pages), count()
        self.contexts: list[KeyContext[Any]] = list(map(KeyContext, state.keys.tolist(), values, *fields))
        for context, content in zip(self.contexts, self.contents, strict=True) if has_headers else ():
            self._decode_context(context, content)
        if state_type.collection and state_type.reads_pages and self._pages.has_slow_reads:
            self._prefetch_pages(is_list=state_type.collection.collection_class.plain_class is list)

    def save_context(self, context: KeyContext[Any]) -> bytes:
        """Return the argument for the key's next restore_context. It does not restore timer_ms."""
        return self._add_header(context, b"" if self._type.collection else self._encode_value(context))

    def restore_context(self, context: KeyContext[Any], content: bytes) -> None:
        """content is the latest result of save_context for the key, or else its element of contents."""
        if context._tree:
            context._tree.undo_changes()
        self._decode_context(context, content)

    def write_contexts(self) -> None:
        """Store all keys, and delete the empty ones. Nothing has been stored if a value cannot be encoded."""
        state, contexts, start_s = self.batch_state, self.contexts, time.monotonic()
        self._validate_timers(headers := [context._tree.header for context in contexts if context._tree])
        contents = [b""] * len(contexts)
        if not self._type.collection:
            contents = self._type.codec.encode_values([context.state for context in contexts])
        if headers:
            contents = list(map(self._add_header, contexts, contents))
        self._type.codec.restore_permuted_contents(self.contents, contents)
        write_patched_values(state, VALUE_COLUMN, contents, uses_patches=not self._type.collection)
        has_timer = self._write_due_times(DUE_COLUMN, self._type.find_due_ms) if self._type.is_timed else False
        if self._type.has_processing_timers:
            self._write_due_times(PROCESSING_DUE_COLUMN, find_processing_due_ms)
        if not all(contents):
            state.delete(~(np.array(list(map(bool, contents))) | has_timer))
        self._pages.flush_pages()
        self._type.reads_pages = self._pages.read_count >= _MIN_READ_FRACTION * len(state)
        self.write_s += time.monotonic() - start_s

    def clear_collections(self, key_indexes: Iterable[int]) -> None:
        """Delete the pages of keys whose rows the caller deletes."""
        for context in map(self.contexts.__getitem__, key_indexes) if self._type.collection else ():
            assert context._collection is not None
            context._collection.clear()
            _open_tree(context).commit_changes()
        self._pages.flush_pages()

    def _encode_value(self, context: KeyContext[Any]) -> bytes:
        return self._type.codec.encode_values([context.state])[0]

    def _decode_context(self, context: KeyContext[Any], content: bytes) -> None:
        context._tree = None
        if content.startswith(KEY_HEADER_PREFIX):
            header = decode_key_header(content)
            context._tree = PageTree(header, self._pages, context._key_index)
            content, context.timer_ms = header.value, header.timer_ms
        value = self._type.codec.decode_value(content) if content else None
        if collection_type := self._type.collection:
            collection = collection_type.collection_class(collection_type, context._tree or _open_tree(context))
            context.state = context._collection = collection
            if value:
                collection.replace_elements(value)
                collection.store_elements()
        else:
            context.state = value

    def _add_header(self, context: KeyContext[Any], value: bytes) -> bytes:
        if not (tree := context._tree):
            return value
        tree.commit_changes()
        header = tree.header
        if header.root == EMPTY_PAGE and header.ttl_start_ms is None and not (header.length or header.has_records):
            return value
        header.value, header.timer_ms = value, None if context.timer_ms is None else int(context.timer_ms)
        return encode_key_header(header)

    def _validate_timers(self, headers: list[KeyHeader]) -> None:
        if not self._type.has_timers:
            times_ms = [context.timer_ms for context in self.contexts] + [each.first_timer_ms for each in headers]
            if times_ms.count(None) < len(times_ms):
                raise ValueError(NO_TIMER_FUNCTION)
        if not self._type.has_processing_timers and any(each.first_processing_timer_ms is not None for each in headers):
            raise ValueError(
                "the function added to processing_timers, but the operator has no on_processing_timer function"
            )

    def _write_due_times(self, column: str, find_due_ms: Callable[[KeyContext[Any]], int]) -> Array:
        """Return which keys have such a time."""
        times_ms = np.array(list(map(find_due_ms, self.contexts)), np.int64)
        is_changed = times_ms != self.batch_state[column]
        self.batch_state.update(column, is_changed, times_ms[is_changed])
        return np.asarray(times_ms != NO_TIMER_MS)

    def _prefetch_pages(self, is_list: bool) -> None:
        """Read in one request what the batch probably needs: the ends of each list, and each small map."""
        children = [_open_tree(context).list_child_addresses() for context in self.contexts]
        if is_list:
            children = [list({each[0], each[-1]}) for each in children if each]
        self._pages.prefetch_pages(
            [address for each in children if len(each) <= MAX_PREFETCHED_PAGE_COUNT for address in each]
        )


@contextmanager
def open_key_states(
    state_type: StateType, state: BatchState, on_error: ErrorPolicy, step: OperatorStep
) -> Iterator[KeyStates]:
    """Use the contexts only within the block."""
    with unwrap_page_errors():
        start_s = time.monotonic()
        states = KeyStates(state_type, state, on_error, step)
        read_s = time.monotonic() - start_s
        yield states
        if not state_type.collection and sum(map(len, states.contents)) >= _LARGE_VALUE_BYTES * len(state):
            step.large_value_s += read_s + states.write_s


def encode_key_header(header: KeyHeader) -> bytes:
    return KEY_HEADER_PREFIX + _encode_header(header)


def decode_key_header(content: bytes) -> KeyHeader:
    return _decode_header(memoryview(content)[len(KEY_HEADER_PREFIX) :])


def has_header(context: KeyContext[Any]) -> bool:
    return context._tree is not None


def mark_window_records(context: KeyContext[Any]) -> None:
    if context._tree:
        context._tree.header.has_records = True


def remove_timer(context: KeyContext[Any], time_ms: int) -> bool:
    """Remove the key's event-time timers at time_ms, before which it has none. Return whether it had one."""
    if has_timer := context.timer_ms is not None and int(context.timer_ms) == time_ms:
        context.timer_ms = None
    if context._tree and context._tree.header.first_timer_ms == time_ms:
        context.timers.discard(time_ms)
        return True
    return has_timer


def find_processing_due_ms(context: KeyContext[Any]) -> int:
    first_ms = context._tree.header.first_processing_timer_ms if context._tree else None
    return NO_TIMER_MS if first_ms is None else first_ms


def _open_tree(context: KeyContext[Any]) -> PageTree:
    if context._tree is None:
        context._tree = PageTree(KeyHeader(), context._pages or PageCache(), context._key_index)
    return context._tree
