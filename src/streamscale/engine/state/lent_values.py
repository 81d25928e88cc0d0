"""The values of lent key groups. They stay in the lender's files, and a borrower reads them by the lender's row."""

import threading
from collections.abc import Callable, Mapping
from typing import NamedTuple, NoReturn

import numpy as np
from numpy.typing import NDArray

from streamscale.buffers import Buffer
from streamscale.engine.state.background import BackgroundIo
from streamscale.engine.state.layout import OFFSET_MASK, VALUE_REFERENCE, Records, Rows
from streamscale.engine.state.sources import ByteSource, compute_checksums
from streamscale.engine.state.value_files import ValueFile, read_values
from streamscale.graph.assignment import KeyGroupMask


class LenderError(BaseException):
    """A lender did not deliver values. It ends the attempt, so the error handlers of a job must not catch it.

    It is never raised inside an update of a state store, so the state can be rolled back.
    """

    def __init__(self, address: str, reason: str) -> None:
        super().__init__(f"cannot read state from worker {address}: {reason}")
        self.address = address


class Lender(NamedTuple):
    address: str
    # Blocks until it can return the concatenated values of a value field in the lender's rows. Raises LenderError.
    read_values: Callable[[str, Rows], Buffer]


class BorrowedFile(ValueFile):
    """The values that one lender holds. The offset of a location is the lender's row."""

    def __init__(self, file_id: int, lender: Lender, field_name: str) -> None:
        super().__init__(file_id, ByteSource(f"the state of worker {lender.address}", _refuse_range_read))
        self.lender = lender
        self._field_name = field_name

    def read_verified(self, references: Records) -> list[bytes]:
        content, ends = self.read_concatenated(references), references["length"].astype(np.int64).cumsum().tolist()
        return [content[start:end].tobytes() for start, end in zip([0, *ends], ends, strict=False)]

    def read_concatenated(self, references: Records) -> memoryview:
        content = memoryview(self.lender.read_values(self._field_name, references["location"] & OFFSET_MASK))
        ends = references["length"].astype(np.int64).cumsum().tolist()
        checksums = compute_checksums([content[start:end] for start, end in zip([0, *ends], ends, strict=False)])
        if len(content) != ends[-1] or np.count_nonzero(checksums != references["checksum"]):
            raise LenderError(self.lender.address, "a value does not match its checksum")
        return content


class LentValues:
    """The references of one value field in the lent rows, for threads that must not access the table."""

    def __init__(self, files: Mapping[int, ValueFile], background: BackgroundIo) -> None:
        self.served_bytes = 0  # in all calls of read_values
        self._files = files
        self._background = background
        # A reader holds it until it has the files, and a file is deleted only after move_values has left it.
        self._lock = threading.Lock()
        self._rows: Rows = np.zeros(0, np.int64)  # ascending
        self._key_groups = np.zeros(0, np.uint16)
        self._references: Records = np.zeros(0, VALUE_REFERENCE)

    def add_rows(self, rows: Rows, key_groups: NDArray[np.uint16], references: Records) -> None:
        order = (rows := np.concatenate([self._rows, rows])).argsort(kind="stable")
        key_groups = np.concatenate([self._key_groups, key_groups])
        references = np.concatenate([self._references, references])
        with self._lock:
            self._rows, self._key_groups, self._references = rows[order], key_groups[order], references.take(order)

    def remove_key_groups(self, key_groups: KeyGroupMask) -> None:
        is_kept = ~key_groups.take(self._key_groups)
        with self._lock:
            self._rows, self._key_groups = self._rows[is_kept], self._key_groups[is_kept]
            self._references = self._references.compress(is_kept)

    def move_values(self, rows: Rows, references: Records) -> None:
        """Follow a copy of the values of any rows to another file."""
        if len(self._rows):
            indexes = self._rows.searchsorted(rows).clip(max=len(self._rows) - 1)
            is_lent = self._rows[indexes] == rows
            with self._lock:
                self._references[indexes[is_lent]] = references.compress(is_lent)

    def read_values(self, rows: Rows) -> list[bytes]:
        """Any thread may call it. It raises LookupError if a row is not lent."""
        with self._lock:
            indexes = self._rows.searchsorted(rows)
            if np.count_nonzero(self._rows.take(indexes) != rows):
                raise LookupError("a requested row is not lent")
            references, files = self._references.take(indexes), dict(self._files)
            self.served_bytes += int(references["length"].sum())
        return read_values(files, self._background, references)


def _refuse_range_read(_ranges: object) -> NoReturn:
    raise AssertionError("borrowed values have no byte offsets")
