"""Stored values of other workers' key groups, which spare their lender the reads of a loan. See journal/warm-copies.md.

A value is found by its row's identity and its checksum, so a copy needs no updates: an outdated value is a miss.
"""

import os
from collections.abc import Sequence
from concurrent.futures import Future
from dataclasses import dataclass, field
from functools import partial
from itertools import count
from pathlib import Path

import numpy as np
from numpy.typing import NDArray

from streamscale.checkpoint.catalog import SegmentCatalog
from streamscale.checkpoint.references import SegmentRef
from streamscale.engine.state.background import BackgroundIo
from streamscale.engine.state.disk_quota import DiskQuota
from streamscale.engine.state.layout import Records, RowLayout
from streamscale.engine.state.segments import INCLUDED, read_rows
from streamscale.engine.state.sources import ByteSource, compute_checksums
from streamscale.engine.state.value_files import LocalFile, split_by_size
from streamscale.graph.assignment import KeyGroupMask
from streamscale.graph.key_groups import Hashes

# One part is in flight at a time, so the records on the node's link wait for no more than this.
_PART_BYTES = 2 << 20
_MAX_UNUSED_COMMIT_COUNT = 600


@dataclass
class _Copy:
    path: Path
    file: LocalFile
    # The digests of its values in ascending order, and their offsets. The download sets both at once when it ends.
    index: tuple[Hashes, NDArray[np.int64]] | None = None
    unused_commit_count: int = 0
    is_measured: bool = False  # the DiskQuota includes it
    is_dropped: bool = False

    def find_values(self, digests: Hashes) -> tuple[NDArray[np.int64], NDArray[np.int64]]:
        """Return the indexes of the digests that it has, and the offsets of their values. Any thread may call it."""
        if self.index is None:
            return np.zeros(0, np.int64), np.zeros(0, np.int64)
        own_digests, offsets = self.index
        positions = own_digests.searchsorted(digests).clip(max=len(own_digests) - 1)
        if len(indexes := np.flatnonzero(own_digests[positions] == digests)):
            self.unused_commit_count = 0
        return indexes, offsets[positions[indexes]]


@dataclass
class _Download:
    size_bytes: int = 0
    digests: list[Hashes] = field(default_factory=list)
    offsets: list[NDArray[np.int64]] = field(default_factory=list)


class WarmCopies:
    def __init__(self, layout: RowLayout, directory: Path, background: BackgroundIo, quota: DiskQuota) -> None:
        self._quota = quota
        self._layout = layout
        self._directory = directory
        self._background = background
        self._copies: list[_Copy] = []
        self._file_numbers = count()

    def __bool__(self) -> bool:
        return bool(self._copies)

    def start_download(self, operator: str, key_groups: KeyGroupMask, segments: list[SegmentRef]) -> Future[None]:
        """segments may omit any of the live ones. A download that fails leaves the reads to the lender."""
        path = self._directory / f"warm-{next(self._file_numbers)}"
        self._copies.append(copy := _Copy(path, LocalFile(0, path)))
        live_segments = SegmentCatalog(segments).select_live_masks(operator, key_groups)
        return self._background.submit_warm_copy(partial(self._download_values, copy, live_segments))

    def read_values(self, identities: Hashes, references: Records) -> tuple[NDArray[np.int64], list[bytes]]:
        """Return the indexes of the references that have a copy, and their values. See compute_identities."""
        digests, values = identities ^ references["checksum"], dict[int, bytes]()
        for copy in self._copies:
            indexes, offsets = copy.find_values(digests)
            ranges = zip(references["length"][indexes].tolist(), offsets.tolist(), strict=True)
            contents = [os.pread(copy.file.descriptor, length, offset) for length, offset in ranges]
            is_intact = compute_checksums(contents) == references["checksum"][indexes]
            values.update((indexes.item(each), contents[each]) for each in np.flatnonzero(is_intact).tolist())
        return np.array(list(values), np.int64), list(values.values())

    def expire_copies(self, may_retain: bool) -> None:
        """Count a commit. Unless may_retain, drop all copies."""
        for copy in self._copies:
            if copy.index is not None and not copy.is_measured:
                copy.is_measured = True
                self._quota.measure_usage()
            copy.unused_commit_count += 1
            if copy.unused_commit_count > _MAX_UNUSED_COMMIT_COUNT * may_retain:
                copy.is_dropped = True
                copy.path.unlink(missing_ok=True)
        if dropped_files := [copy.file for copy in self._copies if copy.is_dropped]:
            self._copies = [copy for copy in self._copies if not copy.is_dropped]
            self._background.release_files(dropped_files)

    def _download_values(self, copy: _Copy, segments: Sequence[tuple[SegmentRef, KeyGroupMask]]) -> None:
        """Runs on a background thread. The newest segment goes first, and hides the older values of its rows.

        It skips the values that an earlier copy has.
        """
        download, seen = _Download(), {name: np.zeros(0, np.uint64) for name in self._layout.value_fields}
        for segment, key_groups in reversed(segments):
            location = segment.location
            source = ByteSource(f"state segment {location.path}", partial(self._background.read_ranges, location))
            rows = read_rows(source, location.length, segment.info, key_groups, self._layout)
            identities = compute_identities(rows.records["hash"], rows.records["tag"])
            for name in seen:
                references = rows.records[name]
                (indexes,) = ((references["location"] >= INCLUDED) & ~np.isin(identities, seen[name])).nonzero()
                indexes = indexes[references["location"][indexes].argsort()]
                seen[name] = np.concatenate([seen[name], identities[indexes]])
                for earlier in list(self._copies):
                    digests = identities[indexes] ^ references["checksum"][indexes]
                    indexes = np.delete(indexes, earlier.find_values(digests)[0])
                offsets = references["location"][indexes] + (rows.values_offset - INCLUDED)
                lengths = references["length"][indexes].astype(np.int64)
                download.digests.append(identities[indexes] ^ references["checksum"][indexes])
                download.offsets.append(download.size_bytes + lengths.cumsum() - lengths)
                for part in split_by_size(lengths, _PART_BYTES) if len(indexes) else ():
                    if copy.is_dropped:
                        return
                    copy.file.write_values(download.size_bytes, source.read_coalesced(offsets[part], lengths[part]))
                    download.size_bytes += int(lengths[part].sum())
        if download.size_bytes:
            order = (digests := np.concatenate(download.digests)).argsort()
            copy.index = digests[order], np.concatenate(download.offsets)[order]


def compute_identities(hashes: Hashes, tags: Hashes) -> Hashes:
    return hashes + 3 * tags
