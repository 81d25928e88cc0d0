"""Stages each part as a hidden object, and merges the staged parts into files. See journal/rolled-files.md.

Every write is conditional on an absent object, so any worker may repeat any step at any time.
"""

import time
from collections.abc import Callable, Iterator, Mapping, Sequence
from contextlib import contextmanager
from typing import NamedTuple

import msgspec

from streamscale.api.connectors import OutputPart
from streamscale.buffers import Buffer
from streamscale.checkpoint.versioning import decode_versioned, encode_versioned
from streamscale.error_messages import get_error_message
from streamscale.storage.base import ObjectNotFoundError, ObjectStore, StoreError
from streamscale.versions import ROLLED_FILE_FORMAT

# Of the staged parts of one roll, which are in memory together.
MAX_ROLL_BYTES = 64 << 20
# Readers skip a directory that starts with "_".
HIDDEN_DIRECTORY = "_streamscale"
_MAX_ROLL_NUMBER = 10**10 - 1
_READ_BATCH_SIZE = 32


class _PartName(NamedTuple):
    epoch: int
    part_index: int
    term_id: str

    def __str__(self) -> str:
        return f"{self.epoch:012d}+{self.part_index:06d}+{self.term_id}"


class _Plan(msgspec.Struct):
    """Which parts make the files of one roll."""

    number: int = 0
    time_s: float = 0.0
    parts: list[_PartName] = []  # in commit order
    cursors: dict[str, dict[int, int]] = {}  # by term ID and part index: the last epoch in this plan or an earlier one

    def covers_part(self, name: _PartName) -> bool:
        return name.epoch <= self.cursors.get(name.term_id, {}).get(name.part_index, 0)


class _StagedPart(msgspec.Struct):
    files: dict[str, bytes]  # by partition directory


class Roller:
    """For one sink of one job. merge_files joins files that have the suffix."""

    def __init__(
        self, store: ObjectStore, owner: str, suffix: str, merge_files: Callable[[Sequence[bytes]], Buffer]
    ) -> None:
        self._store, self._owner, self._suffix, self._merge_files = store, owner, suffix, merge_files
        # No hidden name ends with the suffix, so no pattern for the files matches one.
        self._prefix = f"{HIDDEN_DIRECTORY}/{owner}+{suffix.lstrip('.')}"
        self._checked_period: float | None = None

    def stage_part(self, part: OutputPart, files: Mapping[str, Buffer]) -> None:
        name = _PartName(part.epoch, part.part_index, part.term_id)
        with self._explain_failure():
            self._store.create(
                self._get_part_path(name), encode_versioned({"files": files}, ROLLED_FILE_FORMAT.get_written_version())
            )

    def claim_layout(self, name: str, layout: str) -> str:
        """Return the layout that the first caller with name has stored."""
        with self._explain_failure():
            self._store.create(path := f"{HIDDEN_DIRECTORY}/{name}+layout", layout.encode())
            return self._store.get(path).decode()

    def roll_if_due(self, roll_s: float) -> None:
        """Roll once in each multiple of roll_s."""
        if (period := time.time() // roll_s) == self._checked_period:
            return
        with self._explain_failure():
            # A new worker continues the schedule of its predecessor.
            plan, is_new = self._load_latest_plan(), self._checked_period is None
            if is_new and (not plan.number or plan.time_s // roll_s == period):
                self._execute_plan(plan)
            else:
                self.roll_files()
        self._checked_period = period

    def roll_files(self) -> None:
        """Return once all parts that are staged now are in files."""
        with self._explain_failure():
            staged = self._list_parts()
            last_epoch = max((name.epoch for name in staged), default=0)
            while True:
                self._execute_plan(plan := self._load_latest_plan())
                staged = self._list_parts_completely(last_epoch, staged)
                # These were repeated after their roll, or are left from an interrupted deletion.
                self._store.delete([self._get_part_path(name) for name in staged if plan.covers_part(name)])
                if not (sizes := {name: size for name, size in staged.items() if not plan.covers_part(name)}):
                    return
                successor = _build_plan(plan, sizes)
                # The loop executes it, or that of a worker that has won the number.
                self._store.create(
                    self._get_plan_path(successor.number),
                    encode_versioned(successor, ROLLED_FILE_FORMAT.get_written_version()),
                )

    def list_cursors(self) -> dict[str, int]:
        with self._explain_failure():
            names = list(self._list_parts())  # first, because a part is deleted after its plan is stored
            cursors = {term_id: max(epochs.values()) for term_id, epochs in self._load_latest_plan().cursors.items()}
            for name in names:
                cursors[name.term_id] = max(name.epoch, cursors.get(name.term_id, 0))
            for info in self._store.list_objects(f"{self._prefix}/rewinds"):
                epoch, _, term_id = info.path.rpartition("/")[2].partition("+")
                cursors[term_id] = min(int(epoch), cursors.get(term_id, 0))
        return cursors

    def rewind_cursors(self, last_epochs: Mapping[str, int]) -> None:
        """It changes only the result of list_cursors, because a file can also have output that must stay."""
        with self._explain_failure():
            for term_id, epoch in last_epochs.items():
                self._store.create(f"{self._prefix}/rewinds/{epoch}+{term_id}", b"")

    def _execute_plan(self, plan: _Plan) -> None:
        if not plan.parts or self._is_completed(plan):
            return
        paths, chunks = list(map(self._get_part_path, plan.parts)), dict[str, list[bytes]]()
        try:
            for start in range(0, len(paths), _READ_BATCH_SIZE):
                for data in self._store.map_reads(self._store.get, paths[start : start + _READ_BATCH_SIZE]):
                    for directory, content in decode_versioned(
                        data, _StagedPart, ROLLED_FILE_FORMAT.latest_version
                    ).files.items():
                        chunks.setdefault(directory, []).append(content)
        except ObjectNotFoundError as error:
            if self._is_completed(plan):  # by another worker, meanwhile
                return
            raise FileNotFoundError(f"restore the deleted output of roll {plan.number}: {error}") from None
        for directory, contents in chunks.items():
            path = f"{directory}{self._owner}+{plan.number:010d}{self._suffix}"
            self._store.create(path, self._merge_files(contents))
        self._store.create(self._get_marker_path(plan), b"")
        self._store.delete(paths)

    def _is_completed(self, plan: _Plan) -> bool:
        try:
            self._store.get(self._get_marker_path(plan))
        except ObjectNotFoundError:
            return False
        return True

    def _get_marker_path(self, plan: _Plan) -> str:
        return f"{self._prefix}/completed/{plan.number:010d}"

    def _list_parts_completely(self, last_epoch: int, previous: dict[_PartName, int]) -> dict[_PartName, int]:
        """Return the staged parts up to last_epoch, each with all that precede it. previous is an earlier listing.

        A listing is not atomic: it can miss a part, and have one of a later epoch. The next one has the former too.
        """
        while True:
            staged = {name: size for name, size in self._list_parts().items() if name.epoch <= last_epoch}
            if staged.keys() <= previous.keys():
                return staged
            previous = staged

    def _list_parts(self) -> dict[_PartName, int]:
        """Return the sizes of the staged parts, in commit order."""
        sizes = {}
        for info in self._store.list_objects(f"{self._prefix}/parts"):
            epoch, part_index, term_id = info.path.rpartition("/")[2].split("+")
            sizes[_PartName(int(epoch), int(part_index), term_id)] = info.size_bytes
        return sizes

    def _load_latest_plan(self) -> _Plan:
        latest = self._store.list_objects(f"{self._prefix}/plans", limit=1)
        return (
            decode_versioned(self._store.get(latest[0].path), _Plan, ROLLED_FILE_FORMAT.latest_version)
            if latest
            else _Plan()
        )

    def _get_part_path(self, name: _PartName) -> str:
        return f"{self._prefix}/parts/{name}"

    def _get_plan_path(self, number: int) -> str:
        """The latest sorts first. No plan is deleted, or a resumed worker could take its number again."""
        return f"{self._prefix}/plans/{_MAX_ROLL_NUMBER - number:010d}"

    @contextmanager
    def _explain_failure(self) -> Iterator[None]:
        try:
            yield
        except StoreError as error:
            cause = get_error_message(error.__cause__ or error)
            raise ConnectionError(f"cannot write to {self._store.url}: {cause}") from None


def _build_plan(previous: _Plan, sizes: Mapping[_PartName, int]) -> _Plan:
    plan = _Plan(previous.number + 1, time.time(), [], {term: dict(each) for term, each in previous.cursors.items()})
    total_bytes = 0
    for name, size in sizes.items():
        if plan.parts and (total_bytes + size) > MAX_ROLL_BYTES:
            break
        total_bytes += size
        plan.parts.append(name)
        plan.cursors.setdefault(name.term_id, {})[name.part_index] = name.epoch
    return plan
