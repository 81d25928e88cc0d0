"""Shares a role's cluster version with the processes that it starts, without a message."""

import mmap
import os

from streamscale.cluster.memory_files import create_memory_file
from streamscale.versions import VERSION_BYTES, set_version_buffer

_PATH_VARIABLE = "STREAMSCALE_CLUSTER_VERSION_FILE"


def share_cluster_version() -> None:
    """A role calls it before it starts any process."""
    path = os.environ[_PATH_VARIABLE] = create_memory_file(b"cluster-version")
    os.truncate(path, VERSION_BYTES)
    inherit_cluster_version()


def inherit_cluster_version() -> None:
    """Follow the role that started this process, if one did. Forked processes then follow it too."""
    if path := os.environ.get(_PATH_VARIABLE):
        with open(path, "r+b") as file:
            set_version_buffer(memoryview(mmap.mmap(file.fileno(), VERSION_BYTES)))
