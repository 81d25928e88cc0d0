"""What the garbage collector stores, so that its successor continues where it stopped."""

import secrets
from typing import NamedTuple, TypeVar

import msgspec

from streamscale.checkpoint.expiry_clock import ExpiryClockState
from streamscale.checkpoint.versioning import StoredFormatError, decode_versioned, encode_versioned
from streamscale.storage.base import ObjectNotFoundError, ObjectStore
from streamscale.versions import COLLECTOR_FORMAT

_PREFIX = "collector"


class ExpiryMark(NamedTuple):
    """A job's commits up to sequence have expired. Marks only increase."""

    sequence: int = 0
    # The last of those commits that had output.
    output_sequence: int = 0
    attempt: int = 0
    epoch: int = 0


class ExpiryMarks(msgspec.Struct):
    marks: dict[str, dict[str, ExpiryMark]] = {}  # by shard and job


class CollectorProgress(ExpiryMarks):
    # (shard, last sequence number) of the history objects that may still hold expired commits.
    expired_history: set[tuple[str, int]] = set()
    listing_cursors: dict[str, str] = {}
    tracked_paths: set[str] = set()  # bundles that hold live state, or that may still be committed
    clock: ExpiryClockState | None = None


Stored = TypeVar("Stored", bound=ExpiryMarks)


class ProgressStore:
    """Each collector replaces only its own object and those that it has merged, so two can run at once."""

    def __init__(self, store: ObjectStore) -> None:
        self._store = store
        stored = _read_objects(store, CollectorProgress)
        self._paths = list(stored)
        self._saved_data = b""
        self.progress = CollectorProgress()
        for other in stored.values():
            # Without a corrupt object, the collector examines bundles and history again.
            if isinstance(other, CollectorProgress):
                self._merge_progress(other)

    def save_progress(self) -> None:
        data = encode_versioned(self.progress, COLLECTOR_FORMAT.get_written_version())
        if data != self._saved_data:
            self._paths.append(f"{_PREFIX}/{secrets.token_hex(8)}")
            self._store.put(self._paths[-1], data)
            self._store.delete(self._paths[:-1])
            self._paths, self._saved_data = self._paths[-1:], data

    def _merge_progress(self, other: CollectorProgress) -> None:
        progress = self.progress
        progress.expired_history |= other.expired_history
        progress.tracked_paths |= other.tracked_paths
        progress.listing_cursors |= other.listing_cursors
        progress.clock = max(filter(None, (progress.clock, other.clock)), default=None)
        for shard, other_marks in other.marks.items():
            _merge_marks(progress.marks.setdefault(shard, {}), other_marks)


def load_expiry_mark(store: ObjectStore, shard: str, job: str) -> ExpiryMark:
    return load_expiry_marks(store, shard).get(job, ExpiryMark())


def load_expiry_marks(store: ObjectStore, shard: str) -> dict[str, ExpiryMark]:
    marks: dict[str, ExpiryMark] = {}
    for path, stored in _read_objects(store, ExpiryMarks).items():
        if isinstance(stored, StoredFormatError):
            raise StoredFormatError(f"object {path}, which records expired output, is damaged: {stored}")
        _merge_marks(marks, stored.marks.get(shard, {}))
    return marks


def _merge_marks(marks: dict[str, ExpiryMark], other_marks: dict[str, ExpiryMark]) -> None:
    marks.update({job: max(mark, marks.get(job, mark)) for job, mark in other_marks.items()})


def _read_objects(store: ObjectStore, value_type: type[Stored]) -> dict[str, Stored | StoredFormatError]:
    while True:
        results: dict[str, Stored | StoredFormatError] = {}
        for info in store.list_objects(_PREFIX):
            try:
                results[info.path] = decode_versioned(store.get(info.path), value_type, COLLECTOR_FORMAT.latest_version)
            except ObjectNotFoundError:
                break  # It was replaced after the listing.
            except StoredFormatError as error:
                results[info.path] = error
        else:
            return results
