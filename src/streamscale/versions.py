"""The protocol versions and stored formats of this build. No I/O. See docs/upgrades.md.

The cluster version is the protocol version that every role supports. A process reads all that its own build defines,
but sends and stores only what the cluster version allows.
"""

from typing import NamedTuple

# The first change after a release that the release could not read increments it. That change also sets
# MIN_PROTOCOL_VERSION to the release's version, and each format's previous_version to its latest_version.
PROTOCOL_VERSION = 10
MIN_PROTOCOL_VERSION = 10  # the lowest cluster version at which this build runs

VERSION_BYTES = 2
_version_buffer = memoryview(bytearray(VERSION_BYTES))


class StoredFormat(NamedTuple):
    latest_version: int  # this build reads 1 to this one
    previous_version: int  # the latest that MIN_PROTOCOL_VERSION reads

    def get_written_version(self) -> int:
        if self.latest_version == self.previous_version or get_cluster_version() >= PROTOCOL_VERSION:
            return self.latest_version
        return self.previous_version


LOG_FORMAT = StoredFormat(5, 5)  # entries, snapshots and history objects
LOG_HEAD_FORMAT = StoredFormat(1, 1)
BUNDLE_FORMAT = StoredFormat(2, 2)
SEGMENT_FORMAT = StoredFormat(3, 3)
OUTPUT_FORMAT = StoredFormat(4, 4)
COLLECTOR_FORMAT = StoredFormat(1, 1)
RECORD_FORMAT = StoredFormat(1, 1)  # metadata records and programs
ARCHIVE_FORMAT = StoredFormat(1, 1)
ROLLED_FILE_FORMAT = StoredFormat(1, 1)


def get_cluster_version() -> int:
    """It never decreases. In a process that is no role and descends from none, it is MIN_PROTOCOL_VERSION."""
    return max(MIN_PROTOCOL_VERSION, int.from_bytes(_version_buffer, "little"))


def raise_cluster_version(version: int) -> None:
    if version > get_cluster_version():
        _version_buffer[:] = version.to_bytes(VERSION_BYTES, "little")


def set_version_buffer(buffer: memoryview) -> None:
    """Keep the cluster version in memory that other processes share."""
    global _version_buffer
    _version_buffer = buffer
