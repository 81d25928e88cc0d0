"""Lists a directory while other programs rename its files."""

import os
import re
import time
from contextlib import suppress
from typing import NamedTuple

# The suffix is random. A lowercase word, as in .app.jsonl.offset, names another program's permanent file.
_RSYNC_TEMPORARY_NAME = re.compile(r"\.(.+)\.(?![a-z]{6})[A-Za-z0-9]{6}")
_TRANSFER_TIMEOUT_S = 5.0


class ListedEntry(NamedTuple):
    name: str  # bytes that are not UTF-8 are escaped, since partition names and proofs contain it
    path: str
    attributes: os.stat_result


def escape_name(name: str) -> str:
    return name.encode(errors="surrogateescape").decode(errors="backslashreplace")


def list_directory(path: str) -> tuple[list[ListedEntry], list[str]]:
    """Return the files, each before the symbolic links to it, and the names of files that are missing from them.

    readdir(3) can omit a file that is created or renamed meanwhile, so a second pass looks for those.
    """
    entries, inodes = [], set()
    for entry in sorted(os.scandir(path), key=lambda entry: (entry.is_symlink(), entry.name)):
        with suppress(FileNotFoundError):
            if entry.is_file():
                entries.append(ListedEntry(escape_name(entry.name), entry.path, entry.stat()))
            inodes.add((entry.name, entry.inode()))
    missing_names = [escape_name(each.name) for each in os.scandir(path) if (each.name, each.inode()) not in inodes]
    for name, _, attributes in entries:
        if (match := _RSYNC_TEMPORARY_NAME.fullmatch(name)) and (
            abs(time.time() - attributes.st_ctime) < _TRANSFER_TIMEOUT_S
        ):
            missing_names.append(match[1])
    return entries, missing_names
