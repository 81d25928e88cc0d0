"""The file of one partition, with the proof of what was read. See journal/file-source-contract.md."""

import errno
import fcntl
import os
import signal
import time
from collections import Counter
from enum import Enum, auto
from io import FileIO
from typing import Any, NamedTuple

import msgspec
import xxhash

from streamscale.api.connectors import DELETED_OFFSET, Position
from streamscale.connectors.files import listed_file
from streamscale.connectors.files.content_checksum import ContentChecksum, ContentVerifier
from streamscale.connectors.files.file_names import PartitionName
from streamscale.connectors.files.line_files import (
    CHECKSUM_BYTES,
    FileStatus,
    Prefix,
    compute_checksum,
    compute_fingerprint,
    has_equal_start,
    has_prefix,
    inspect_file,
    is_line_start,
    read_prefix,
)
from streamscale.connectors.files.listed_file import ListedFile
from streamscale.connectors.files.pooled_file import PooledFile

_SAMPLE_BYTES = 1 << 16  # at each end of a file
_SAMPLE_LINE_COUNT = 8
_MIN_SHARED_LINE_COUNT = 2  # besides the header


class Relation(Enum):
    """Of a listed file to a followed one."""

    COPY = auto()  # the followed file starts with it
    CONTINUATION = auto()  # it starts with all that is known of the followed file
    FORK = auto()  # it matches the proof, but differs from the followed file after that
    UNRELATED = auto()


class Archive(NamedTuple):
    """A compressed file with the content of a followed file."""

    name: str  # when it was found, without the suffix of its format
    checksum: str | None  # ListedFile.checksum


class FileProof(msgspec.Struct, array_like=True):
    """Checkpoints store it, also after the file is finished. Only release 0.5 and earlier ones used reserved fields."""

    name: str  # the last one that the file had in the directory
    inode: int  # 0 once the file is compressed, or finished and removed
    prefix: Prefix
    offset: int
    checksum: int | None = None  # of the bytes before offset; None until the file is first opened
    first_modified_ns: int | None = None  # when it was first opened
    copy_versions: list[tuple[int, int]] = []  # the inode and modification time of each copy that 0.5 recognized
    content: ContentChecksum | None = None  # up to offset
    reserved_8: Any = None
    reserved_9: Any = None
    reserved_10: Any = None
    reserved_11: Any = None
    modified_ns: int = 0  # the latest that the file was seen to have
    archive: Archive | None = None
    first_end: tuple[int, int | None] | None = None  # until the first read: a size that it had, with its checksum
    reserved_15: Any = None
    reserved_16: Any = None
    reserved_17: Any = None
    reserved_18: Any = None
    final_size_bytes: int | None = None  # once the file has left the directory, and has no writer
    copy_checksums: list[str] = []  # ListedFile.checksum of shorter copies, which the proof cannot recognize
    line_samples: list[list[int]] = []  # of each end, once the file has left its name without a rotation


class FollowedFile:
    """It is closed before it is found and once it is finished. A finished file is opened again if it grows."""

    def __init__(self, partition: PartitionName, position: Position) -> None:
        self.partition = partition
        self.proof = FileProof(partition.file_name, partition.inode, partition.prefix, position.offset or 0)
        self.proof.first_end = partition.content
        if position.proof:
            self.proof = msgspec.msgpack.decode(position.proof, type=FileProof)
        self.is_finished = position.offset == DELETED_OFFSET
        self.is_final = False  # it will not grow, so a half-written last line is read
        self.has_left_unobserved = False  # it had been read to its end, and left while PooledFile had closed it
        self.listed: ListedFile | None = None  # as of the latest listing, if the file was in it
        self.status = FileStatus()
        self.verifier = ContentVerifier()
        self.read_offset = max(self.proof.offset, position.offset or 0)  # beyond proof.offset in an incomplete copy
        self._file: PooledFile | None = None
        self._is_decompressed = False  # _file is a temporary one
        self._changed_at_s = time.monotonic()
        self._reported_end_offset: int | None = None

    def __del__(self) -> None:
        self.close()

    @property
    def is_open(self) -> bool:
        return self._file is not None

    @property
    def is_missing(self) -> bool:
        return not (self._file or self.is_finished)

    @property
    def is_selected(self) -> bool:
        """Whether it is in the directory under a name that matches the pattern."""
        return self.listed is not None and self.listed.is_selected

    @property
    def descriptor(self) -> int:
        assert self._file is not None
        return self._file.fileno()

    @property
    def size_bytes(self) -> int:
        """Of what is known of the file."""
        proof = self.proof
        return max(self.status.size_bytes, proof.offset, proof.prefix.length, (proof.first_end or (0,))[0])

    def close(self) -> None:
        if self._file:
            self._file.close()
        self._file, self.status = None, FileStatus()

    def verify_proof(self, descriptor: int) -> bool:
        proof = self.proof
        if not has_prefix(descriptor, proof.prefix):
            return False
        if proof.first_end and compute_checksum(descriptor, proof.first_end[0]) != proof.first_end[1]:
            return False
        if proof.checksum is None:
            fingerprint = compute_fingerprint(os.pread(descriptor, CHECKSUM_BYTES, 0))
            return fingerprint == self.partition.fingerprint and is_line_start(descriptor, proof.offset)
        return compute_checksum(descriptor, proof.offset) == proof.checksum

    def has_same_content(self, listed: ListedFile) -> bool:
        """Return whether the file with the inode of the proof still has the bytes that are known."""
        attributes = listed.entry.attributes
        if self._file and self._file.stat().st_dev == attributes.st_dev:
            return self._is_unchanged(attributes) or self.verify_proof(self.descriptor)
        with listed.open_file() as file:
            return self.verify_proof(file.fileno())

    def has_archive(self, listed: ListedFile) -> bool:
        """Return whether listed is known, without decompressing it, to have the content of the file."""
        if self.is_missing or not listed.is_compressed:
            return False
        if self.proof.archive and self.proof.archive.checksum == listed.checksum:
            return True
        content, trailer = self.proof.content, listed.gzip_trailer
        if not (content and trailer and content.start == 0 and trailer[1] == self.size_bytes % 2**32):
            return False
        return (content.extend_to(self.descriptor, self.size_bytes) if self._file else content).crc == trailer[0]

    def compare_content(self, listed: ListedFile) -> Relation:
        proof = self.proof
        may_match = len(listed.head) < proof.prefix.length or listed.has_prefix(proof.prefix)
        is_copy = (listed.inode, listed.modified_ns) in proof.copy_versions or listed.checksum in proof.copy_checksums
        if is_copy and not (self.is_missing or listed.is_selected):
            return Relation.COPY
        relation = self._compare_bytes(listed) if may_match else Relation.UNRELATED
        return Relation.COPY if is_copy and relation is Relation.UNRELATED and not self.is_missing else relation

    def _compare_bytes(self, listed: ListedFile) -> Relation:
        with listed.open_content() as file:
            descriptor, size_bytes = file.fileno(), os.fstat(file.fileno()).st_size
            matches_proof = self.verify_proof(descriptor)
            if self._file:
                own_size_bytes = os.fstat(self.descriptor).st_size
                if has_equal_start(self.descriptor, descriptor, min(size_bytes, own_size_bytes)):
                    if size_bytes < own_size_bytes:
                        return Relation.COPY
                    return Relation.CONTINUATION if matches_proof else Relation.UNRELATED
                return Relation.FORK if matches_proof else Relation.UNRELATED
            if matches_proof:
                return Relation.CONTINUATION
            if self.listed and size_bytes < self.proof.offset and self.listed.head.startswith(listed.head):
                start = max(0, size_bytes - CHECKSUM_BYTES)
                if self.listed.read_bytes(start, size_bytes) == os.pread(descriptor, CHECKSUM_BYTES, start):
                    return Relation.COPY
            return Relation.UNRELATED

    def attach_file(self, listed: ListedFile) -> None:
        """Continue in listed, which matched the proof."""
        if not (self._file and os.path.samestat(self._file.stat(), listed.entry.attributes)):
            file = listed.open_content()
            size_bytes = os.fstat(file.fileno()).st_size
            if not self.verify_proof(file.fileno()):
                file.close()
                raise FileNotFoundError(f"{listed.entry.path} changed after the directory was listed")
            self.close()
            if self.is_finished and size_bytes == self.proof.offset and not listed.is_selected:
                file.close()
            else:
                self._open_file(file)
                self._is_decompressed = listed.is_compressed
            listed.release_content()
        self.set_location(listed)

    def attach_incomplete_copy(self, listed: ListedFile) -> None:
        """Make the proof that of listed, which lacks the file's last bytes."""
        with listed.open_content() as file:
            proof = self.proof
            proof.offset = min(self.read_offset, os.fstat(file.fileno()).st_size)
            proof.prefix, proof.checksum = read_prefix(file.fileno()), compute_checksum(file.fileno(), proof.offset)
            proof.content = proof.first_end = None
        self.attach_file(listed)

    def set_location(self, listed: ListedFile | None) -> None:
        """Record where the file's content is in the directory. An open file stays readable without a location."""
        proof = self.proof
        if self.is_selected and not (listed and listed.is_selected):
            self._changed_at_s = time.monotonic()
        is_displaced = not (listed.input_name or listed.is_compressed) if listed else self.is_selected
        if self._file and is_displaced and not proof.line_samples:
            proof.line_samples = _sample_lines(self.descriptor, proof.offset)
        previous, self.listed = self.listed, listed
        if listed:
            proof.name, proof.final_size_bytes = listed.name, None
            proof.inode = 0 if listed.is_compressed else listed.inode
            proof.archive = Archive(listed.name, listed.checksum) if listed.is_compressed else None
            proof.line_samples = [] if listed.input_name else proof.line_samples
        elif self.is_finished and previous:
            proof.inode = 0  # A new file can get it.
        if self._file:
            self._file.set_path(listed.entry.path if listed and not listed.is_compressed else None)

    def has_edited_copy(self, other: "FollowedFile", header_line_count: int) -> bool:
        """Return whether other has most of the sampled lines of either end of this file."""
        lines = {each for end in _list_lines(other.descriptor, other.size_bytes) for each in end}
        counts = ((sum(line in lines for line in sample), len(sample)) for sample in self.proof.line_samples)
        return any(
            shared >= header_line_count + _MIN_SHARED_LINE_COUNT and 2 * shared > total for shared, total in counts
        )

    def is_at_listed_path(self) -> bool:
        try:
            return self.listed is not None and os.stat(self.listed.entry.path).st_ino == self.proof.inode
        except (FileNotFoundError, NotADirectoryError):
            return False

    def is_quiet(self) -> bool:
        """Return whether it has neither grown nor lost a name that the pattern selects for ROTATION_TIMEOUT_S."""
        return time.monotonic() - self._changed_at_s >= listed_file.ROTATION_TIMEOUT_S

    def has_changed(self) -> bool:
        return self._file is not None and not self._is_unchanged(self._file.stat())

    def refresh_status(self) -> bool:
        """Return whether the open file still has the bytes that are known. Close it otherwise."""
        assert self._file is not None
        try:
            if self._is_unchanged(attributes := self._file.stat()):
                return True
            self.has_left_unobserved = self._file.is_lost and self.proof.offset == self.status.size_bytes
            prefix, status = read_prefix(self.descriptor), inspect_file(self.descriptor, attributes, self.status)
            if self.verify_proof(self.descriptor):  # It comes last, in case the file is truncated meanwhile.
                self.proof.prefix, self.proof.modified_ns, self.status = prefix, status.modified_ns, status
                self._changed_at_s = time.monotonic()
                return True
        except OSError as error:
            if error.errno != errno.ESTALE:  # NFS does not keep an open file that another host deleted.
                raise
        self.close()
        self.listed = None
        return False

    def report_end_offset(self, has_successor: bool) -> int:
        """Return the end offset, or DELETED_OFFSET once the file is final and read to its end."""
        end_offset = self.read_offset
        if self._file:
            self.is_final = not self.is_selected and self._has_final_size(has_successor)
            end_offset = max(end_offset, self.status.size_bytes if self.is_final else self.status.end_offset)
        # The reader accepts the deletion only after it has seen the end offset.
        if (self.is_final or not self._file) and self.read_offset == end_offset == self._reported_end_offset:
            self._finish_file()
            return DELETED_OFFSET
        self._reported_end_offset = end_offset
        return end_offset

    def _finish_file(self) -> None:
        if not (self.listed or (self._file and self._file.stat().st_nlink)):
            self.proof.inode = 0  # A new file can get it.
        self.close()
        self.is_finished, self._reported_end_offset, self.read_offset = True, None, self.proof.offset

    def _has_final_size(self, has_successor: bool) -> bool:
        """A writer appends to a rotated file until it reopens its log, and to a deleted one until it closes it."""
        is_plain = self.listed is not None and not self.listed.is_compressed
        if self._is_decompressed or (is_plain and self.status.end_offset == self.status.size_bytes):
            return self._is_decompressed or self.is_quiet()  # A listing notices later appends.
        is_closed = not (_has_writer(self.descriptor, default=is_plain and not has_successor) or self.has_changed())
        self.proof.final_size_bytes = self.status.size_bytes if is_closed and not self.listed else None
        return is_closed and self.is_quiet()

    def advance_proof(self, offset: int) -> bool:
        """Return False if the file no longer has the bytes before offset."""
        self.read_offset = offset
        if (checksum := compute_checksum(self.descriptor, offset) if self.is_open else None) is None:
            return False
        proof = self.proof
        content = (proof.content or ContentChecksum(proof.offset, proof.offset)).extend_to(self.descriptor, offset)
        if is_verified := self.verify_proof(self.descriptor):
            proof.offset, proof.checksum, proof.content = offset, checksum, content
            proof.first_end = proof.first_end if proof.first_end and offset < proof.first_end[0] else None
        return is_verified

    def _is_unchanged(self, attributes: os.stat_result) -> bool:
        return (attributes.st_mtime_ns, attributes.st_size) == self.status[:2]

    def _open_file(self, file: FileIO) -> None:
        self._file, self.is_finished, proof = PooledFile(file), False, self.proof
        if proof.checksum is None:
            proof.checksum = compute_checksum(file.fileno(), proof.offset)
            proof.first_modified_ns = os.fstat(file.fileno()).st_mtime_ns


def _has_writer(descriptor: int, default: bool) -> bool:
    """Return whether a process has the file open for writing, which makes Linux refuse a read lease.

    Return default if this process may not take a lease, or the file system has none.
    """
    try:
        # A writer that arrives during the lease raises this signal. Unlike SIGIO, it is ignored by default.
        fcntl.fcntl(descriptor, fcntl.F_SETSIG, signal.SIGURG)
        fcntl.fcntl(descriptor, fcntl.F_SETLEASE, fcntl.F_RDLCK)
        fcntl.fcntl(descriptor, fcntl.F_SETLEASE, fcntl.F_UNLCK)
    except OSError as error:
        return default or isinstance(error, BlockingIOError)
    return False


def _list_lines(descriptor: int, size_bytes: int) -> list[list[int]]:
    """Return the hashes of the lines at each end of the first size_bytes."""
    length = min(size_bytes, _SAMPLE_BYTES)
    ends = (os.pread(descriptor, length, offset) for offset in {0, size_bytes - length})
    return [list(map(xxhash.xxh32_intdigest, end.splitlines())) for end in ends]


def _sample_lines(descriptor: int, size_bytes: int) -> list[list[int]]:
    """A line that recurs within one file may recur in any other, so 0 replaces its hash."""
    samples = []
    for lines in _list_lines(descriptor, size_bytes):
        counts, step = Counter(lines), max(1, -(-len(lines) // _SAMPLE_LINE_COUNT))
        samples.append([line if counts[line] == 1 else 0 for line in lines[step // 2 :: step]])
    return samples
