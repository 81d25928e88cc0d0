"""Verifies that all hosts of a file sink see the same directory. See journal/shared-directories.md.

The first host leaves a marker in the directory, and then its name in the checkpoint store. Any other must find it.
"""

import socket
from contextlib import suppress
from pathlib import Path

import xxhash

from streamscale.api.connectors import OutputPart
from streamscale.api.context import get_context
from streamscale.api.sink_repair import REPLACED_PREFIX, RepairRequiredError, format_rewind_command, list_rewind_names
from streamscale.connectors.files.directory_attributes import DirectoryAttributes
from streamscale.connectors.files.directory_paths import resolve_directory
from streamscale.storage.base import ObjectNotFoundError
from streamscale.storage.durable_files import create_directory, sync_directory
from streamscale.storage.factory import open_store


class SharedDirectory:
    def __init__(self, directory: str | Path) -> None:
        # A relative path resolves elsewhere on a host that lacks the working directory of `submit`.
        self._configured_path, self._directory = Path(directory), resolve_directory(directory)
        self._attributes = DirectoryAttributes(self._directory)
        self._marker_names: dict[str, str] = {}  # by owner, once this process has verified the directory

    def verify_sharing(self, part: OutputPart) -> None:
        """Call it before each write. A directory that is replaced while this process runs gets the marker again."""
        if not get_context().store_url:
            return
        if (owner := f"{part.job_name}+{part.sink}+{part.cluster_id}") not in self._marker_names:
            host_name = socket.gethostname()
            first_host_name = self._claim_directory(owner, host_name)
            name = _format_marker_name(owner, first_host_name)
            if first_host_name != host_name and self._attributes.read_value(name) is None:
                self._require_consent(part, host_name, first_host_name)
            self._marker_names[owner] = name
        self._write_marker(self._marker_names[owner])

    def _claim_directory(self, owner: str, host_name: str) -> str:
        """Return the name of the first host that has written to the directory."""
        store = open_store(get_context().store_url)
        path = f"directories/{owner}+{xxhash.xxh3_64_hexdigest(bytes(self._configured_path))}"
        with suppress(ObjectNotFoundError):
            return store.get(path).decode()
        self._write_marker(name := _format_marker_name(owner, host_name))
        store.create(path, host_name.encode())
        if (first_host_name := store.get(path).decode()) != host_name:
            self._attributes.remove_value(name)
        return first_host_name

    def _write_marker(self, name: str) -> None:
        if self._attributes.read_value(name) is None:
            create_directory(self._directory)
            self._attributes.write_value(name, b"1")
            sync_directory(self._directory)

    def _require_consent(self, part: OutputPart, host_name: str, first_host_name: str) -> None:
        name = REPLACED_PREFIX + xxhash.xxh32_hexdigest(host_name.encode())
        if name not in (given_names := list_rewind_names(part.sink)):
            raise RepairRequiredError(
                f"writes to {self._directory}, which on host {host_name!r} is not the directory that host "
                f"{first_host_name!r} has written to. Mount one file system there on all nodes. If the directory was "
                f"replaced on purpose, run {format_rewind_command(part.job_name, part.sink, [name, *given_names])}"
            )


def _format_marker_name(owner: str, host_name: str) -> str:
    return f"user.streamscale-host.{xxhash.xxh3_64_hexdigest(f'{owner}+{host_name}'.encode())}"
