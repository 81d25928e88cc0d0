"""Where and how a file sink writes rolled files."""

import math
from collections.abc import Callable, Sequence
from functools import cached_property
from pathlib import Path

from streamscale.api.connectors import OutputPart
from streamscale.buffers import Buffer
from streamscale.connectors.files.directory_paths import resolve_directory
from streamscale.connectors.rolling.partitions import PartitionBy, Partitioner
from streamscale.connectors.rolling.roller import Roller
from streamscale.errors import InvalidInputError
from streamscale.storage.base import ObjectStore
from streamscale.storage.directory import DirectoryStore
from streamscale.storage.factory import open_store

DEFAULT_ROLL_S = 300.0


def is_s3_url(location: str | Path) -> bool:
    return isinstance(location, str) and location.startswith("s3://")


class RolledDestination:
    def __init__(
        self,
        location: str | Path,
        suffix: str,
        partition_by: PartitionBy,
        roll_s: float | None,
        merge_files: Callable[[Sequence[bytes]], Buffer],
    ) -> None:
        self.roll_s = DEFAULT_ROLL_S if roll_s is None else roll_s
        if not (isinstance(self.roll_s, int | float) and 0 < self.roll_s < math.inf):
            raise InvalidInputError(f"roll_s is {roll_s!r}; expected a positive number of seconds")
        self.url = str(location).rstrip("/") if is_s3_url(location) else str(resolve_directory(location))
        if is_s3_url(location) and not str(location).split("/")[2]:
            raise InvalidInputError(f"the URL {location!r} has no bucket; expected s3://BUCKET/PREFIX")
        self.partitioner = Partitioner(partition_by)
        self._suffix, self._merge_files = suffix, merge_files
        self._rollers: dict[str, Roller] = {}
        self._is_layout_verified = False

    @cached_property
    def _store(self) -> ObjectStore:
        return open_store(self.url) if is_s3_url(self.url) else DirectoryStore(Path(self.url)).create_directories()

    def get_roller(self, part: OutputPart) -> Roller:
        if (owner := f"{part.job_name}+{part.sink}+{part.cluster_id}") not in self._rollers:
            self._rollers[owner] = Roller(self._store, owner, self._suffix, self._merge_files)
        return self._rollers[owner]

    def verify_layout(self, part: OutputPart, columns: str) -> None:
        """Readers apply one file's columns and partition names to all files, also to those of a deleted job."""
        if not self._is_layout_verified:
            layout = f"partition_by [{', '.join(self.partitioner.functions)}], columns [{columns}]"
            name = f"{part.job_name}+{part.sink}+{self._suffix.lstrip('.')}"
            if (stored := self.get_roller(part).claim_layout(name, layout)) != layout:
                raise ValueError(
                    f"the schema changed: the sink has {layout}, but its files in {self.url} have {stored}; restore "
                    "them, or write to a new directory"
                )
            self._is_layout_verified = True
