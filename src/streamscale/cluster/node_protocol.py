"""Messages between node agents, coordinators and controllers, one msgpack message per frame.

Each agent dials every registered coordinator, sends AgentHello and then NodeReports, and receives
NodeCommands. A closed or silent connection means that the node is lost: the coordinator starts a new
attempt of the jobs on it, so nothing is ever resent on a later connection. Workers outlive a connection.
"""

import zlib
from collections.abc import Mapping

import msgspec

from streamscale.checkpoint.references import SegmentRef
from streamscale.cluster.records import JobSummary, ProgramRef
from streamscale.graph.outline import GraphOutline
from streamscale.protocol.worker import Deploy, Prefetch, Preload, WorkerCommand, WorkerEvent
from streamscale.scheduler.admission import Reservation
from streamscale.scheduler.demand import NodeCapacity
from streamscale.versions import PROTOCOL_VERSION

# An agent sends a NodeReport, empty if need be, at least this often, except after NodeCommands.is_poll.
HEARTBEAT_INTERVAL_S = 0.25
# A coordinator sends NodeCommands, empty if need be, at least this often.
KEEPALIVE_INTERVAL_S = 4.0
# An agent or controller closes a connection that has been silent for this long, and dials again.
COORDINATOR_SILENCE_TIMEOUT_S = 10.0
# The slot index of the events that the agent merges over a job's workers: EpochDone, MetricsReport and so on.
ALL_SLOTS = -1
# JobSummary.attempt of a job whose log cannot be read. Only the summary's state and reason are valid.
UNKNOWN_ATTEMPT = -1

SegmentCommand = Deploy | Prefetch | Preload
_command_decoder: msgspec.msgpack.Decoder[SegmentCommand] = msgspec.msgpack.Decoder(SegmentCommand)


class WorkerSpec(msgspec.Struct, frozen=True, array_like=True):
    reservation: Reservation
    # A running worker is replaced by an empty one if the attempt of its latest Deploy (without one, the
    # attempt that started it) is below this: its local state may have missed a commit.
    min_attempt: int = 0


class JobCommand(msgspec.Struct, tag=True, array_like=True):
    """The agent ignores a command whose attempt is below the highest that it has seen for the job.

    It sends the job's events on the connection that carried the job's latest accepted command.
    """

    job: str
    attempt: int


class SetWorkers(JobCommand):
    """Make workers (by slot index) the job's complete set of workers and reservations on this node.

    Starts missing workers, stops unlisted ones and deletes their local state, and replaces those that run
    another program or graph. Commands of one job take effect in order. The agent refuses, and changes nothing, if
    memory or disk that the command increases would exceed the node's total, or if a released node would gain a worker.
    """

    workers: dict[int, WorkerSpec]
    program: ProgramRef | None = None  # None only if workers is empty
    # Answered by WorkersSet. With 0 there is no reply and no refusal, and no worker is started or
    # replaced: the command only stops unlisted workers and records the reservations of the others.
    request_id: int = 0
    # True if the job cannot run without these workers, as in a recovery.
    is_required: bool = False
    outline: GraphOutline | None = None  # of the graph that was submitted with program
    is_relief: bool = False  # see RescaleRequest. Such workers, and required ones, start before others.


class Relay(JobCommand):
    """Forward command to the job's workers on slot_indexes."""

    slot_indexes: list[int]
    command: WorkerCommand

    def list_worker_commands(self) -> list[tuple[int, WorkerCommand]]:
        return [(slot_index, self.command) for slot_index in self.slot_indexes]


class RelayWithSegments(JobCommand):
    """Forward a SegmentCommand to the workers on the slot indexes in segments, each with its own segments."""

    # From compress_command. It holds the whole assignment, so a coordinator encodes it once for all nodes.
    compressed_command: bytes
    segments: dict[int, list[SegmentRef]]

    def list_worker_commands(self) -> list[tuple[int, WorkerCommand]]:
        command = _command_decoder.decode(zlib.decompress(self.compressed_command))
        return [
            (index, msgspec.structs.replace(command, segments=each) if each else command)
            for index, each in self.segments.items()
        ]


def compress_command(command: SegmentCommand) -> bytes:
    return zlib.compress(msgspec.msgpack.encode(command), level=1)


NodeCommand = SetWorkers | Relay | RelayWithSegments


class NodeCommands(msgspec.Struct, array_like=True):
    commands: list[NodeCommand]
    # The agent replies once, and until the next message sends no heartbeat. See journal/control-plane-scale.md.
    is_poll: bool = False


class WorkersSet(msgspec.Struct, tag=True, array_like=True):
    """Sent once every listed worker listens for its peers, or with the reason for a refusal."""

    job: str
    attempt: int
    request_id: int
    addresses: dict[int, str]
    refusal: str = ""
    deployed_attempts: dict[int, int] = {}  # by slot index: the attempt of the latest Deploy, if the worker had one


class RelayedEvent(msgspec.Struct, tag=True, array_like=True):
    job: str
    slot_index: int
    event: WorkerEvent


class HostedJob(msgspec.Struct, array_like=True):
    attempt: int
    reservations: dict[int, Reservation]  # by slot index


class NodeStatus(msgspec.Struct):
    capacity: NodeCapacity
    jobs: dict[str, HostedJob]  # of all coordinators
    is_accepting: bool = True  # False once the node is being released, or its agent is terminating
    store_error: str = ""  # empty unless the node's latest probes of the checkpoint store have failed
    disk_error: str = ""  # empty unless the node's disk has stalled or failed
    is_vacating: bool = False  # the agent exits in a few seconds, so jobs leave the node after their next checkpoint
    core_count: int = 0  # 0 if unknown


class NodeReport(msgspec.Struct, array_like=True):
    """The heartbeat. An urgent event sends it early."""

    events: list[RelayedEvent | WorkersSet] = []
    status: NodeStatus | None = None  # only if it changed, at most once per HEARTBEAT_INTERVAL_S
    time_s: float | None = None  # when it was sent, by the node's clock


class AgentHello(msgspec.Struct, tag=True):
    node_id: str
    status: NodeStatus
    address: str = ""  # the agent's own port, on which a coordinator probes it
    zone: str = ""
    protocol_version: int = PROTOCOL_VERSION


class SubscriberHello(msgspec.Struct, tag=True):
    """Sent by a controller, or any other observer. It sends nothing more and receives SummaryBatches."""

    protocol_version: int = PROTOCOL_VERSION


class PeerHello(msgspec.Struct, tag=True):
    """Sent by another coordinator. It sends nothing more and receives a PeerStatus several times a second."""

    protocol_version: int = PROTOCOL_VERSION


Hello = AgentHello | SubscriberHello | PeerHello


class PeerStatus(msgspec.Struct):
    coordinator_id: str
    shards: list[str]  # those that it runs, sorted
    large_shards: list[str] = []  # those whose logs a standby follows
    is_isolated: bool = False  # it reaches no agent, or not the checkpoint store
    zone: str = ""

    def select_adopted_shards(self, adopter_id: str, zones: Mapping[str, str]) -> list[str]:
        """Return the shards that adopter_id takes if this peer fails. zones has every working coordinator's, by ID.

        Those in this peer's zone may have failed with it, so they take shards only if there is no other.
        """
        members = sorted(zones.keys() - {self.coordinator_id})
        members = [key for key in members if not self.zone or zones[key] != self.zone] or members
        return self.shards[members.index(adopter_id) :: len(members)] if adopter_id in members else []


class SummaryBatch(msgspec.Struct):
    """Each job appears once a second or per long epoch, and at once when its state or its rescale's phase changes.

    A fenced coordinator may still report a job for a moment: keep the summary with the highest attempt.
    """

    coordinator_id: str
    summaries: list[JobSummary]
