"""Finds the unread successors of input files that were moved to another directory, as by logrotate's olddir."""

import os
import re
from collections import defaultdict
from collections.abc import Iterable, Iterator
from contextlib import suppress

from streamscale.connectors.files.compressed_files import Entry, get_decompressed_name
from streamscale.connectors.files.directory_listing import escape_name, list_directory
from streamscale.connectors.files.file_names import get_series
from streamscale.connectors.files.followed_file import FileProof


def list_moved_successors(proofs: Iterable[FileProof]) -> Iterator[Entry]:
    """Yield the files beside moved ones that are newer, and whose names differ from theirs only in numbers."""
    times_ns = defaultdict[str, dict[str, int]](dict)  # by directory and name pattern
    for proof in proofs:
        if (path := proof.moved_path or proof.former_path) and proof.departed_modified_ns:
            directory, name = os.path.split(os.fsdecode(path))
            pattern = _remove_numbers(escape_name(name))
            times_ns[directory][pattern] = max(proof.departed_modified_ns, times_ns[directory].get(pattern, 0))
    for directory, latest_ns in times_ns.items():
        with suppress(OSError):
            for entry in list_directory(directory)[0]:
                if (time_ns := latest_ns.get(_remove_numbers(entry.name))) and entry.stat().st_mtime_ns > time_ns:
                    yield entry


def _remove_numbers(name: str) -> str:
    return re.sub(r"\d", "", get_series(get_decompressed_name(name) or name))
