"""Replaces a file so that no reader sees a partial write. Unlike durable_files, it does not sync."""

import os
from pathlib import Path

from streamscale.storage.durable_files import write_new_file


def write_atomically(path: Path, content: bytes) -> None:
    temporary_path = path.with_suffix(f".{os.getpid()}.tmp")
    temporary_path.unlink(missing_ok=True)
    write_new_file(temporary_path, [content])
    temporary_path.replace(path)
