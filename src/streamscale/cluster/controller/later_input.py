"""Finds the partitions that a job began to read after a savepoint, also under another source name. No I/O."""

from streamscale.api.connectors import DELETED_OFFSET
from streamscale.checkpoint.shard_state import CommittedJob, Savepoint
from streamscale.cluster.controller.job_changes import get_current_version
from streamscale.cluster.records import JobRecord
from streamscale.cluster.submission import SourcePosition, SourceSuccessor


def build_position(record: JobRecord, job: CommittedJob, savepoint: Savepoint, source: str) -> SourcePosition:
    """A source's partitions are forgotten when its offsets are dropped, so every later savepoint counts too."""
    sources = {code.version: code.graph.sources for code in (*record.versions, get_current_version(record))}
    states: dict[int, Savepoint | CommittedJob] = {
        each.version: each for each in job.savepoints if each.version > savepoint.version
    }
    known = set(names := savepoint.partitions.get(source, []))
    position = SourcePosition(names, savepoint.offsets.get(source, {}), savepoint.partition_states.get(source, {}))
    for version, state in (states | {record.version: job}).items():
        added = [name for name in sources[version] if name not in sources[savepoint.version]]
        for name in [source] if source in sources[version] else added:
            later = {index: each for index, each in enumerate(state.partitions.get(name, ())) if each not in known}
            offsets = state.offsets.get(name, {})
            position.deleted_partitions += [
                each for index, each in later.items() if offsets.get(index) == DELETED_OFFSET
            ]
            if name == source:
                position.later_partitions = list(dict.fromkeys([*position.later_partitions, *later.values()]))
            elif later:
                position.successors.append(SourceSuccessor(version, name, list(later.values())))
    return position
