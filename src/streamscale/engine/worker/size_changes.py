"""Finds the state that has changed its size since a worker's last load report, so that a checkpoint has its sizes."""

from collections.abc import Mapping

import numpy as np

from streamscale.protocol.worker import KeyGroupLoad

_MAX_UNREPORTED_BYTES = 1 << 20  # the sum of the absolute changes of a forward group's key groups


class SizeChangeFilter:
    def __init__(self) -> None:
        self._reported: dict[str, KeyGroupLoad] = {}  # by forward group

    def record_report(self, loads: Mapping[str, KeyGroupLoad]) -> None:
        self._reported |= loads

    def select_changes(self, loads: Mapping[str, KeyGroupLoad]) -> dict[str, KeyGroupLoad]:
        """Return the elements of loads that differ by over _MAX_UNREPORTED_BYTES, without their record counts."""
        return {
            group: KeyGroupLoad(load.key_groups, b"", load.state_bytes)
            for group, load in loads.items()
            if self._sum_changed_bytes(group, load) > _MAX_UNREPORTED_BYTES
        }

    def _sum_changed_bytes(self, group: str, load: KeyGroupLoad) -> int:
        changes = np.frombuffer(load.state_bytes, "<i8")
        if (reported := self._reported.get(group)) and reported.key_groups == load.key_groups:
            changes = changes - np.frombuffer(reported.state_bytes, "<i8")
        return int(np.abs(changes).sum())
