"""What the state machine asks its driver to do."""

from collections import defaultdict
from dataclasses import dataclass, field

from streamscale.checkpoint.manifest import JobCommit, RescaleRecord
from streamscale.cluster.node_protocol import NodeCommand
from streamscale.cluster.records import JobRecord


@dataclass
class Instructions:
    """The driver removes what it has taken."""

    # By node ID. Send them in order on the node's current connection.
    commands: defaultdict[str, list[NodeCommand]] = field(default_factory=lambda: defaultdict(list))
    # By shard. Commit them in order and drop none, unless the shard is removed.
    commits: defaultdict[str, list[JobCommit]] = field(default_factory=lambda: defaultdict(list))
    # By job. The outcome is committed: clear the request in the job's record.
    ended_rescales: dict[str, RescaleRecord] = field(default_factory=dict)
    # By job: the record under which it has published all output of its bounded input. Mark that record finished.
    finished_jobs: dict[str, JobRecord] = field(default_factory=dict)
    # Jobs whose summary should go out at once.
    changed_jobs: set[str] = field(default_factory=set)
    # (job, message) for the process log.
    log_messages: list[tuple[str, str]] = field(default_factory=list)
