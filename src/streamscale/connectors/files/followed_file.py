"""The read position in one input file, with the proof of what was read. See journal/source-identity.md."""

import errno
import os
import time
from collections.abc import Container
from contextlib import suppress
from io import FileIO
from typing import NamedTuple

import msgspec

from streamscale.api.connectors import DELETED_OFFSET, Position
from streamscale.connectors.files.compressed_files import DecompressedEntry, Entry, open_entry
from streamscale.connectors.files.content_checksum import ContentChecksum, ContentVerifier
from streamscale.connectors.files.departed_file import (
    DepartedEntry,
    agent_link,
    find_entry,
    find_held_entry,
    get_descriptor_path,
    get_process_path,
    has_writer,
    is_prepared_replacement,
)
from streamscale.connectors.files.directory_listing import ListedEntry
from streamscale.connectors.files.file_names import PartitionName
from streamscale.connectors.files.line_files import (
    FileStatus,
    Prefix,
    compute_checksum,
    has_prefix,
    inspect_file,
    is_line_start,
    read_fingerprint,
    read_prefix,
)
from streamscale.connectors.files.pooled_file import PooledFile
from streamscale.connectors.files.unseen_files import Listing

# A writer appends to a rotated file until it reopens its log, so the file stays open for this long after a change.
ROTATION_TIMEOUT_S = 5.0
# An archive can have many finished files, so the interval between checks of one is this fraction of its age.
_CHECK_INTERVAL_FRACTION = 0.1
_MAX_CHECK_INTERVAL_S = 60.0


class Archive(NamedTuple):
    """A compressed file with exactly the content of a followed file."""

    name: str  # when it was found, without the suffix of its format
    checksum: str | None  # of the compressed bytes


class FileProof(msgspec.Struct, array_like=True):
    """Checkpoints store it, also after the file is finished."""

    name: str  # the last one that the file had in the directory
    inode: int
    prefix: Prefix
    offset: int
    checksum: int | None = None  # of the bytes before offset; None until the file is first opened
    first_modified_ns: int | None = None  # when it was first opened
    copies: list[tuple[int, int]] = []  # the inode and modification time of copies that have rotated names
    content: ContentChecksum | None = None  # up to offset
    moved_path: bytes = b""  # where the file is, if it was moved out of the directory
    # Once the file has left the directory, only a file with this modification time or with its inode continues it.
    departed_modified_ns: int | None = None
    former_path: bytes = b""  # moved_path, once the file is no longer there
    listing: Listing | None = None  # of the directory; only in the proof of the source's first partition
    modified_ns: int = 0  # the latest that the file was seen to have
    archive: Archive | None = None
    # Until the first read: the size at the first opening, with its checksum. prefix may cover only a header.
    first_end: tuple[int, int | None] | None = None
    process_path: bytes = b""  # of the descriptor that keeps the file readable, if it was deleted
    is_renamed: bool = False  # its inode was once seen under a new name
    agent_pid: int = 0  # of the worker that opened it last; that agent holds the file if it is deleted
    superseding_inode: int = 0  # of a longer copy in which it continued while the original still existed
    deleted_size_bytes: int | None = None  # of the deleted file, if it stayed unfinished only to await a longer copy

    def get_last_name(self) -> str:
        return self.archive.name if self.archive else self.name

    def get_identity(self) -> tuple[object, ...]:
        return self.name, self.inode, self.checksum, self.moved_path, self.departed_modified_ns


class FollowedFile:
    """It is closed before it is found and once it is finished. A finished file is opened again if it returns."""

    def __init__(self, partition: PartitionName, position: Position) -> None:
        self.partition = partition
        self.proof = FileProof(partition.file_name, partition.inode, partition.prefix, position.offset or 0)
        if position.proof:
            self.proof = msgspec.msgpack.decode(position.proof, type=FileProof)
        self.is_finished = position.offset == DELETED_OFFSET
        self.is_selected = False  # it is in the directory under a name that matches the pattern
        self.is_truncated = False
        self.is_awaited = False  # it was missing during a rotation, and the reader got a provisional end offset
        self.has_left_unobserved = False  # it had been read to its end, and left while PooledFile had closed it
        self.is_being_replaced = False  # it was deleted, and what is being written under its name equals its start
        self.is_final = False  # it will not grow, so a half-written last line is read
        self.entry: Entry | None = None  # as of the latest listing, if the file was in it
        self.status = FileStatus()
        self.verifier = ContentVerifier()
        self._file: PooledFile | None = None
        self._retained_file: PooledFile | None = None  # the finished file, while a writer has it open
        self._is_traceable = False  # False if it may be on a volume that is not mounted
        self._check_at_s = 0.0  # for moved_path
        self._changed_at_s = time.monotonic()
        self._reported_end_offset: int | None = None
        self._read_offset = position.offset or 0  # it exceeds proof.offset only in an incomplete copy

    def __del__(self) -> None:
        self.close()

    @property
    def is_open(self) -> bool:
        return self._file is not None

    @property
    def descriptor(self) -> int:
        assert self._file is not None
        return self._file.fileno()

    @property
    def size_bytes(self) -> int:
        return self.status.size_bytes if self.is_open else self.proof.offset

    def has_changed_recently(self) -> bool:
        return time.monotonic() - self._changed_at_s < ROTATION_TIMEOUT_S

    def is_status_stale(self) -> bool:
        try:
            return self._file is not None and not self._is_unchanged(self._file.stat())
        except OSError:
            return False  # refresh_status handles it.

    def get_read_offset(self) -> int:
        return max(self.proof.offset, self._read_offset)

    def close(self) -> None:
        for file in filter(None, (self._file, self._retained_file)):
            file.close()
        self._file = self._retained_file = None

    def attach_file(self, entry: Entry, is_selected: bool, is_rotated: bool = False) -> bool:
        """Continue in the file of entry if it has the bytes that were read, and return whether it has.

        is_rotated says that entry has a rotated name of this file, and that a successor has taken the original name.
        """
        attributes, proof = entry.stat(), self.proof
        is_other_file = attributes.st_ino != proof.inode and attributes.st_mtime_ns != proof.departed_modified_ns
        may_be_new = is_selected and not (is_rotated and attributes.st_size > proof.offset)
        if proof.departed_modified_ns is not None and may_be_new and is_other_file:
            return False
        if proof.archive and self.is_finished and attributes.st_size != proof.offset:
            return False  # It is another generation.
        if self._retained_file and not has_writer(self._retained_file.fileno()):
            self.close()
        is_verified = attributes.st_ino == proof.inode and (
            self._file.stat().st_dev == attributes.st_dev if self._file else self._is_unchanged(attributes)
        )
        needs_open = not self.is_finished or is_selected or attributes.st_size > proof.offset
        proof.is_renamed |= attributes.st_ino == proof.inode and entry.name != proof.name
        if not is_verified or (needs_open and not self.is_open):
            if not self._open_file(entry):
                return False
            self.is_finished = not needs_open
            if self.is_finished:
                self.close()
        if self.is_selected:
            self._changed_at_s = time.monotonic()
        self.entry, proof.name, self.is_selected, self.is_truncated = entry, entry.name, is_selected, False
        proof.moved_path, proof.departed_modified_ns, self._is_traceable = b"", None, True
        if not isinstance(entry, DecompressedEntry):
            proof.archive = None
            if self._file:
                self._file.set_path(entry.path)
        return True

    def rewind_proof(self, entry: Entry, read_offset: int) -> None:
        """Make the proof that of entry, a copy that ends before read_offset. Nothing more is read from it."""
        proof = self.proof
        with open_entry(entry) as descriptor:
            proof.offset, self._read_offset = min(read_offset, entry.stat().st_size), read_offset
            proof.prefix, proof.checksum = read_prefix(descriptor), compute_checksum(descriptor, proof.offset)
            proof.content = proof.first_end = None

    def record_copy(self, inode: int, modified_ns: int, listed_inodes: Container[int]) -> None:
        copies = [copy for copy in self.proof.copies if copy[0] != inode and copy[0] in listed_inodes]
        self.proof.copies = [*copies, (inode, modified_ns)]

    def trace_move(self, is_directory_unchanged: bool, successor: Entry | None) -> None:
        """Record where the open file is, which has left the directory. successor has its name now."""
        path, attributes = os.readlink(get_descriptor_path(self.descriptor)), os.fstat(self.descriptor)
        self.proof.moved_path = path if find_entry(path, attributes.st_ino) else b""
        self._is_traceable = bool(self.proof.moved_path) or attributes.st_nlink == 0
        is_backup = successor and is_prepared_replacement(successor.stat(), attributes)
        if self.proof.moved_path and is_directory_unchanged and self.is_selected and not is_backup:
            self.proof.departed_modified_ns = attributes.st_mtime_ns

    def update_process_path(self) -> bool:
        """Return whether proof.process_path changed."""
        file, previous = self._file or self._retained_file, self.proof.process_path
        if not (file or self.status.modified_ns):
            return False  # The path is the previous owner's.
        is_deleted = file and not self.is_selected and not file.stat().st_nlink
        self.proof.process_path = get_process_path(file.fileno()) if file and is_deleted else b""
        if self.proof.process_path not in (previous, b""):
            agent_link.hold_file(self.proof.process_path, self.proof.inode)
        return self.proof.process_path != previous

    def open_process_path(self) -> None:
        """Continue in the deleted file if its previous owner still has it open."""
        path = b"" if self._file or self._retained_file else self.proof.process_path
        if path and (entry := find_entry(path, self.proof.inode)) and self._open_file(entry):
            self.is_finished, self._is_traceable = False, True
        elif path:
            self.open_held_file()

    def open_held_file(self) -> None:
        """Continue in the deleted file if the agent of its previous owner holds it."""
        if self.proof.agent_pid and not self.is_open:
            entry = find_held_entry(self.proof.agent_pid, self.proof.inode)
            if entry and self._open_file(entry):
                self.is_finished, self._is_traceable = False, True

    def hold_deleted_file(self) -> None:
        """If the unfinished file was deleted, keep it readable beyond this attempt."""
        if not self.is_finished:
            self.open_held_file()
        with suppress(OSError):
            if self._file and not self._file.stat().st_nlink:
                self.detach_file()
                self.update_process_path()

    def detach_file(self) -> None:
        """Record that the file is not in the directory. It stays readable while it is open."""
        if self.is_selected:
            self.is_selected, self._changed_at_s = False, time.monotonic()
        proof, self.entry = self.proof, None
        if self._file:
            self._file.set_path(None)
        if self._retained_file:
            self._check_retained_file(self._retained_file)
        elif proof.moved_path and not self.is_open and time.monotonic() >= self._check_at_s:
            self._check_moved_file()
        if self.is_finished and proof.departed_modified_ns is None:
            proof.departed_modified_ns = self.status.modified_ns
        if self.is_finished and self._is_traceable and not (proof.moved_path or self._retained_file):
            proof.inode = 0  # It was deleted, and a new file can get its inode.

    def _check_retained_file(self, file: PooledFile) -> None:
        is_written = has_writer(file.fileno())
        if os.fstat(file.fileno()).st_size > self.proof.offset:
            self._file, self._retained_file = file, None
            self.is_finished = not self.refresh_status()
        elif not is_written:
            self.close()

    def _check_moved_file(self) -> None:
        if (entry := find_entry(self.proof.moved_path, self.proof.inode)) is None:
            self.proof.moved_path, self.proof.former_path = b"", self.proof.moved_path
        elif (not self.is_finished or entry.attributes.st_size > self.proof.offset) and self._open_file(entry):
            self.is_finished = False
        else:
            age_s = time.time() - entry.attributes.st_mtime
            self._check_at_s = time.monotonic() + min(_CHECK_INTERVAL_FRACTION * age_s, _MAX_CHECK_INTERVAL_S)

    def is_unchanged_at(self, directory: str) -> bool:
        """Refresh the status, and return whether the file still has its name and the bytes that were read."""
        name = os.path.basename(self.entry.path) if self.entry else self.proof.name  # proof.name may be escaped
        try:
            attributes = os.stat(f"{directory}/{name}")
        except (FileNotFoundError, NotADirectoryError):
            return False
        return attributes.st_ino == self.proof.inode and (self._is_unchanged(attributes) or self.refresh_status())

    def refresh_status(self) -> bool:
        """Return whether the open file still has the bytes that were read. Close it otherwise."""
        assert self._file is not None
        try:
            if not self._is_unchanged(attributes := self._file.stat()):
                self.has_left_unobserved = self._file.is_lost and self.proof.offset == self.status.size_bytes
                self.is_truncated = not self._extend_prefix(self.descriptor)
                self.status = inspect_file(self.descriptor, attributes, self.status)
                self._changed_at_s = time.monotonic()
            if not self.is_truncated:
                self.proof.modified_ns = self.status.modified_ns
                return True
        except OSError as error:
            if error.errno != errno.ESTALE:  # NFS does not keep an open file that another host deleted.
                raise
        self.status = FileStatus()
        self.close()
        return False

    def report_end_offset(self, may_finish: bool, is_latest: bool) -> int:
        """Return the end offset of the open file, or DELETED_OFFSET once it is final and read to its end.

        is_latest says that no later file of its series has a record, so its writer may not have reopened its log.
        """
        self.is_final = not (self.is_selected or self.is_being_replaced) and (
            not self.has_changed_recently() or os.fstat(self.descriptor).st_nlink == 0
        )
        if self.is_final and self.status.end_offset < self.status.size_bytes:
            # The writer may also have completed the line just before it closed the file.
            is_written = has_writer(self.descriptor, default=is_latest and isinstance(self.entry, ListedEntry))
            self.is_final = not is_written and self._is_unchanged(os.fstat(self.descriptor))
        # Bytes that follow a last line without a newline can make it incomplete again.
        offset = self.get_read_offset()
        end_offset = max(offset, self.status.size_bytes if self.is_final else self.status.end_offset)
        # The reader accepts the deletion only after it has seen the end offset.
        if may_finish and self.is_final and offset == end_offset == self._reported_end_offset:
            self.is_finished, self._reported_end_offset, self._read_offset = True, None, 0
            if has_writer(self.descriptor):
                self._file, self._retained_file = None, self._file
            else:
                self.close()
            return DELETED_OFFSET
        self._reported_end_offset = end_offset
        return end_offset

    def advance_proof(self, offset: int) -> bool:
        """Return False if the file no longer has the bytes that were read."""
        checksum = compute_checksum(self.descriptor, offset) if self.is_open else None
        if checksum is None:
            return False
        proof = self.proof
        content = (proof.content or ContentChecksum(proof.offset, proof.offset)).extend_to(self.descriptor, offset)
        if is_verified := self.verify_proof(self.descriptor):
            proof.offset, proof.checksum, proof.content, proof.first_end = offset, checksum, content, None
        return is_verified

    def verify_proof(self, descriptor: int) -> bool:
        proof = self.proof
        if not has_prefix(descriptor, proof.prefix):
            return False
        if proof.first_end and compute_checksum(descriptor, proof.first_end[0]) != proof.first_end[1]:
            return False
        if proof.checksum is None:
            return read_fingerprint(descriptor) == self.partition.fingerprint and is_line_start(
                descriptor, proof.offset
            )
        return compute_checksum(descriptor, proof.offset) == proof.checksum

    def _extend_prefix(self, descriptor: int) -> bool:
        """Return whether the file matches the proof. It is verified last, in case it is truncated meanwhile."""
        prefix = read_prefix(descriptor)
        if is_verified := self.verify_proof(descriptor):
            self.proof.prefix = prefix
        return is_verified

    def _is_unchanged(self, attributes: os.stat_result) -> bool:
        return (attributes.st_mtime_ns, attributes.st_size) == self.status[:2]

    def _open_file(self, entry: Entry | DepartedEntry) -> bool:
        try:
            file = FileIO(entry.path)
        except (FileNotFoundError, PermissionError):  # Another file may have the inode now.
            return False
        attributes, proof = os.fstat(file.fileno()), self.proof
        if attributes.st_ino != entry.stat().st_ino or not self._extend_prefix(file.fileno()):
            file.close()
            return False
        self.close()
        self._file, self._changed_at_s, self.is_awaited = PooledFile(file), time.monotonic(), False
        self.status = inspect_file(file.fileno(), attributes, FileStatus())
        proof.inode, proof.modified_ns, proof.agent_pid = attributes.st_ino, attributes.st_mtime_ns, agent_link.pid
        if proof.checksum is None:
            proof.checksum = compute_checksum(file.fileno(), proof.offset)
            proof.first_modified_ns = attributes.st_mtime_ns
            if not proof.offset:
                proof.first_end = self.status.end_offset, compute_checksum(file.fileno(), self.status.end_offset)
        return True
