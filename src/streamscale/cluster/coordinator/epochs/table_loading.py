"""Pauses a job's streams until each of its tables has been read to its end once. No I/O."""

from streamscale.checkpoint.shard_state import CommittedJob
from streamscale.graph.spec import JobGraph
from streamscale.protocol.worker import EpochDone, PartitionStates

LOADED_INDEX = -2  # under which the partition states of a table's source mark it as loaded


class TableLoading:
    """Checkpoints record a load, so that a table whose source is unavailable later holds up no recovery."""

    def __init__(self, graph: JobGraph, committed: CommittedJob) -> None:
        self._streams = [name for name in graph.sources if name not in graph.table_sources]
        self._loading = {
            name for name in graph.table_sources if LOADED_INDEX not in committed.partition_states.get(name, {})
        }

    def get_paused_sources(self) -> list[str]:
        return self._streams if self._loading else []

    def describe_delays(self) -> list[str]:
        return [f"The streams wait until table {name!r} is loaded." for name in sorted(self._loading)]

    def add_report(self, total: EpochDone, states: PartitionStates) -> None:
        """Call it in the order of epochs, with the partition states of their checkpoint."""
        for name in [name for name in self._loading if total.source_times[name].is_caught_up]:
            self._loading.remove(name)
            states.setdefault(name, {})[LOADED_INDEX] = b"\1"
