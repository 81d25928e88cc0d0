"""Replaces a file so that no reader sees a partial write. Unlike durable_files, it does not sync."""

import os
from pathlib import Path


def write_atomically(path: Path, content: bytes) -> None:
    temporary_path = path.with_suffix(f".{os.getpid()}.tmp")
    temporary_path.write_bytes(content)
    temporary_path.replace(path)
