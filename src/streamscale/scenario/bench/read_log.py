"""Counts the reads and listings of all processes of a cluster that bench starts. Each appends one byte to a file."""

import os
from collections.abc import Callable
from pathlib import Path
from typing import Any

from streamscale.scenario.bench import partition

READ_LOG_VARIABLE = "STREAMSCALE_STORE_READ_LOG"
READ_LOG_NAME = "store-reads"


def build_preload_environment(directory: Path, has_partitions: bool) -> dict[str, str]:
    function = install_counters_and_partitions if has_partitions else install_counters
    return {"STREAMSCALE_PRELOAD": f"{__name__}:{function.__name__}", READ_LOG_VARIABLE: str(directory / READ_LOG_NAME)}


def count_requests(directory: Path) -> tuple[int, int]:
    """Return (get_count, list_count)."""
    content = (directory / READ_LOG_NAME).read_bytes()
    return content.count(b"G"), content.count(b"L")


def install_counters_and_partitions() -> None:
    partition.install_wrappers()
    install_counters()


def install_counters() -> None:
    from streamscale.storage.base import ObjectStore

    def count_calls(method: Callable[..., Any], mark: bytes) -> Callable[..., Any]:
        def call_counted(*arguments: Any, **options: Any) -> Any:
            with open(os.environ[READ_LOG_VARIABLE], "ab", buffering=0) as file:
                file.write(mark)
            return method(*arguments, **options)

        return call_counted

    for name, mark in {"get": b"G", "get_prefix": b"G", "get_ranges": b"G", "list_objects": b"L"}.items():
        setattr(ObjectStore, name, count_calls(getattr(ObjectStore, name), mark))
