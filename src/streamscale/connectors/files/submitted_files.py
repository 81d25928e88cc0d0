"""Records the input files at a job's first submission, which stay input if they are rotated before it starts."""

from collections.abc import Iterable
from contextlib import suppress

from streamscale.api.context import SubmittedFile, get_context
from streamscale.connectors.files.compressed_files import InvalidArchiveError
from streamscale.connectors.files.directory_listing import escape_name, list_directory
from streamscale.connectors.files.file_names import list_original_names
from streamscale.connectors.files.line_files import CHECKSUM_BYTES, Prefix, compute_checksum
from streamscale.connectors.files.listed_file import ListedFile


def list_submitted_files(directory: str, pattern: str | None, max_count: int) -> list[SubmittedFile]:
    """Return the most recently modified input files that this host can read, the empty ones last."""
    selected, files = [each for each in _list_files(directory, pattern) if each.is_selected], []
    for listed in sorted(selected, key=lambda each: (not each.entry.attributes.st_size, -each.modified_ns))[:max_count]:
        size_bytes = listed.entry.attributes.st_size
        with suppress(OSError), listed.open_file() as file:
            first, last = (
                compute_checksum(file.fileno(), end) for end in (min(size_bytes, CHECKSUM_BYTES), size_bytes)
            )
            if first is not None and last is not None:
                files.append(SubmittedFile(listed.name, size_bytes, first, last, listed.inode))
    return files


def get_submitted_files(directory: str) -> list[SubmittedFile]:
    """A directory that the first submission did not name may be a copy of any that it did."""
    files = get_context().submitted_files
    return files.get(escape_name(directory), [file for each in files.values() for file in each])


def find_submitted_file(submitted: SubmittedFile, listing: Iterable[ListedFile]) -> ListedFile | None:
    """Of the files of its log that start with submitted, return that with its inode or name, or else the newest."""
    files = [each for each in listing if submitted.name in (each.name, *list_original_names(each.name))]
    files.sort(key=lambda each: (each.inode != submitted.inode, each.name != submitted.name, -each.modified_ns))
    first = Prefix(min(submitted.size_bytes, CHECKSUM_BYTES), submitted.first_checksum)
    for listed in files if submitted.size_bytes else ():
        with suppress(InvalidArchiveError, PermissionError):
            if listed.has_prefix(first) and listed.has_prefix(Prefix(submitted.size_bytes, submitted.last_checksum)):
                return listed
    return None


def find_omitted_file(directory: str, pattern: str | None, earlier_time_s: float) -> str | None:
    """Return the name of a file that may have been rotated between earlier_time_s and the job's submission."""
    for listed in _list_files(directory, pattern):
        attributes = listed.entry.attributes
        is_in_period = attributes.st_mtime <= get_context().submitted_at_s and attributes.st_ctime >= earlier_time_s
        if listed.input_name and not listed.matches_pattern and is_in_period:
            return listed.entry.name
    return None


def _list_files(directory: str, pattern: str | None) -> list[ListedFile]:
    try:
        return [ListedFile(entry, pattern) for entry in list_directory(directory)[0]]
    except OSError:
        return []
