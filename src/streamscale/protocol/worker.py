"""Messages between a worker and its job's coordinator. The node agent relays them in order."""

import msgspec

from streamscale.api.context import SubmittedFiles
from streamscale.autoscaler.metrics import OperatorMetrics
from streamscale.autoscaler.work import GroupWork
from streamscale.checkpoint.lineage import Lineage
from streamscale.checkpoint.receipts import SinkReceipt
from streamscale.checkpoint.references import OutputInfo, OutputRef, SegmentInfo, SegmentRef
from streamscale.graph.assignment import Assignment, Slot
from streamscale.graph.assignment_change import AssignmentChange
from streamscale.graph.shifts import Shift
from streamscale.graph.watermark import NO_WATERMARK_MS as NO_WATERMARK_MS
from streamscale.graph.watermark import Watermark
from streamscale.protocol.download_limit import DownloadLimit

# Workers report the timers that are due up to this long after EpochWatermark.input_ms, or up to its lookahead_ms.
TIMER_LOOKAHEAD_MS = 10_000
# A peer copy is sent in parts: records wait while one is encoded, and behind it on the connection.
COPY_PART_BYTES = 4 << 20
# An element of dropped_state: every field that the state type does not declare. Release 0.1 skipped them.
UNDECLARED_FIELDS = "*"

# Source name -> partition index -> the next offset to read.
Offsets = dict[str, dict[int, int]]
# Source name -> partition names. A partition's index is its position in the job's append-only list.
PartitionNames = dict[str, list[str]]
# Source name -> partition index -> what its reader checkpoints beside the offset.
PartitionStates = dict[str, dict[int, bytes]]


class JobProgram(msgspec.Struct, frozen=True):
    """A job's Python file and the parameters that it was submitted with."""

    file_name: str
    source_code: str
    parameters: dict[str, str] = {}
    # Where `submit` ran. Workers resolve relative paths against it, if their node has it.
    working_directory: str = ""
    # The job's own modules and data files, by path relative to the directory that load_job puts on sys.path.
    files: dict[str, bytes] = {}
    # Files that the job read by a relative path while `submit` loaded it.
    working_files: dict[str, bytes] = {}
    # Paths of dropped state fields, append-only. Only a program that release 0.1 stored is run with the default.
    dropped_state: tuple[str, ...] = (UNDECLARED_FIELDS,)


class Message(msgspec.Struct, tag=True, omit_defaults=True):
    """Receivers ignore a message from an attempt other than their own, except a Deploy of a later one."""

    attempt: int


class DeployDelta(msgspec.Struct, array_like=True):
    """A Deploy's assignment, relative to one that the worker has run."""

    base_attempt: int
    base_generation: int
    change: AssignmentChange


class Deploy(Message):
    """Start an attempt from the committed checkpoint at epoch (0 for a new job).

    The worker discards uncommitted changes and any prefetch, keeps the local key groups that it still
    owns, and restores the others lazily. StartEpoch(epoch + 1) may follow at once.
    """

    assignment: Assignment
    addresses: list[tuple[Slot, str]]
    epoch: int
    partitions: PartitionNames
    offsets: Offsets
    segments: list[SegmentRef]  # the live segments of this worker's key groups, oldest first
    unpublished: list[OutputRef]  # committed parts that this worker must publish
    variables: dict[str, str]
    # False loads all state before the first record, as the restart rescale mode does.
    lazy_restore: bool = True
    lineage: Lineage = Lineage()
    partition_states: PartitionStates = {}
    # With it, assignment is empty, and addresses omits the workers that have run the base.
    delta: DeployDelta | None = None
    shares_reads: bool = False  # see exchange/shared_reads.py
    submitted_at_s: float = 0.0  # see JobContext
    submitted_files: SubmittedFiles = {}
    download_limit: DownloadLimit = DownloadLimit()
    checkpoint_attempt: int = 0  # that wrote the checkpoint. Its workers may not have received the Commit.
    # As moves from the owners in assignment. Those with state have not moved since the checkpoint. Other loans end.
    continued_loans: Shift = {}


class EpochWatermark(msgspec.Struct, frozen=True, array_like=True):
    """Event time in one epoch, for an operator with windows or timers."""

    previous_ms: int = NO_WATERMARK_MS  # a record whose window ends by this time is late
    current: Watermark = Watermark()  # what it covers fires after the epoch's records
    input_ms: int = NO_WATERMARK_MS  # the watermark of the inputs; what is due by it and not covered is backlog
    ceiling: Watermark = Watermark()  # an in-band watermark may pass current up to here
    lookahead_ms: int = TIMER_LOOKAHEAD_MS
    input_end_ms: int | None = None  # once all sources above it have ended: the highest of their SourceTime.end_ms

    def get_ceiling(self) -> Watermark:
        return max(self.current, self.ceiling)


class IdleRule(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """Which series of a source do not hold its watermark back."""

    first_active_epoch: int = 0  # those whose last input was in an earlier epoch
    trailing_ms: int = NO_WATERMARK_MS  # during an outage, also those with a lower watermark and no steady lag
    merged_until_ms: int | None = None  # the last SourceTime.merged_until_ms, for a reader that missed that epoch
    min_time_ms: int = NO_WATERMARK_MS  # the highest watermark of the source and the operators below it


class StartEpoch(Message):
    """Cut and process the next epoch. Sent to every worker of the generation.

    The first epoch of a prefetched generation is the switch. It must directly follow a checkpoint
    epoch, and also goes to the workers that leave: they hand over their key groups and do not reply.
    """

    epoch: int
    generation: int
    is_checkpoint: bool
    watermarks: dict[str, EpochWatermark] = {}  # by operator
    record_limits: dict[str, int] = {}  # by source, for a worker with an equal share of its load
    # Appended before the cut. The switch repeats the latest ones, which only the workers that join lack.
    new_partitions: PartitionNames = {}
    # False while a rescale is in flight: new owners would have to load a rewritten key group again.
    # Only a small, fragmented store then writes bases.
    allow_new_bases: bool = True
    has_restores: bool = False  # a worker may still download the values of its restore
    defers_compaction: bool = False  # while the checkpoint store delays uploads
    # At the switch: the smallest Prefetched.epoch. Old owners hand over the changes after it.
    handover_since_epoch: int = 0
    # Loads are comparable only if all workers count the same epochs (journal/wide-rescale.md).
    reports_loads: bool = False
    is_leaving: bool = False  # at the switch: the receiver is not in the new generation
    # The largest EpochDone.unread_count of any worker, or 0. A worker with a smaller one lowers its limits.
    max_unread_count: int = 0
    # A worker with more work in flight sends EpochAbandoned. 0 if epochs cannot shrink, so that none is abandoned.
    max_work_s: float = 0.0
    paused_sources: list[str] = []  # they deliver no record
    idle_rules: dict[str, IdleRule] = {}  # by source
    initial_epoch: int = 1  # the one that loads the initial state of each operator
    coordinator_time_ms: int = 0  # see Source.set_coordinator_time_ms
    # Directly after a checkpoint epoch. At the switch it precedes the handovers, so its workers are the old ones.
    shift: Shift = {}
    # Their moves are not in shift. A worker that runs one or sends to one waits for its ShiftDecision.
    deferred_groups: list[str] = []
    continued_loans: Shift = {}  # at the switch: all loans of the new generation
    # At the switch: the borrowers, as workers of the old generation, that hand over or keep a key group that moves.
    moving_loans: Shift = {}
    spacing_s: float = 0.0  # until the next epoch or poll, if they are far apart. A MetricsReport then follows each.


class ShiftDecision(Message):
    """Completes the shift of an epoch for some of its StartEpoch.deferred_groups. All precede the next switch."""

    epoch: int
    groups: list[str]
    shift: Shift = {}


class DownloadCopies(Message):
    """The worker may soon borrow these key groups. It downloads their values, and replies CopiesDownloaded."""

    generation: int
    group: str
    key_groups: bytes  # uint16
    segments: list[SegmentRef]


class PollSources(Message):
    """Takes the place of an idle job's epoch. Its only worker replies SourcesPolled."""

    poll_number: int
    spacing_s: float  # as in StartEpoch


class Commit(Message):
    """The checkpoint at epoch is committed under generation. Sent again when publish_epoch advances."""

    epoch: int
    generation: int
    # Workers publish their parts up to this epoch, and reply Published for each epoch that had any.
    publish_epoch: int = 0
    receipts: dict[str, SinkReceipt] = {}  # of the sinks that verify their destination
    unpublished_parts: dict[str, int | None] = {}  # of publish_epoch; see PublicationQueue.get_unpublished_parts


class PeerCopy(msgspec.Struct, array_like=True):
    """A prefetch round in which old owners send their current state, instead of new owners reading segments."""

    since_epoch: int  # that of the previous round, or 0
    duration_s: float  # the messages are spread over this time, so that they do not delay records
    max_part_count: int = 1  # the messages into which a large copy is split


class Prefetch(Message):
    """Announce the next generation, and load the key groups that it adds to this worker up to epoch.

    Sent to every old and new worker (a new worker gets a Deploy of the current assignment first, with
    no segments). After later commits it is sent again to the workers that gain state. Each is answered by
    Prefetched once it is loaded.
    """

    generation: int
    epoch: int
    # Only in the first round: the change to the current assignment, and the addresses of the new workers.
    change: AssignmentChange | None = None
    addresses: list[tuple[Slot, str]] = []
    kept_loans: Shift = {}  # Likewise. Their borrowers will own them, and load nothing.
    segments: list[SegmentRef] = []  # for the added key groups, oldest first, without those sent before
    download_limit: DownloadLimit = DownloadLimit()
    mean_read_cost: float = 1.0  # of estimate_read_cost(segments), to which download_limit refers
    peer_copy: PeerCopy | None = None  # only in the last rounds, which then go to every old and new worker


class LimitDownloads(Message):
    """Replaces the download_limit of the latest Deploy or Prefetch."""

    limit: DownloadLimit


class CancelPrefetch(Message):
    """Abort a rescale before its switch. After the switch only a Deploy aborts it."""


class Preload(Message):
    """A Deploy with this change will probably follow. The worker starts its downloads, and changes no state."""

    base_generation: int
    change: AssignmentChange
    shares_reads: bool
    segments: list[SegmentRef] = []  # of the key groups that the change adds to this worker


class SetVariables(Message):
    variables: dict[str, str]


class FlushSinks(Message):
    """The attempt has ended. The worker makes its sinks' buffered output visible, and then sends OutputBuffered."""


WorkerCommand = (
    Deploy
    | StartEpoch
    | ShiftDecision
    | DownloadCopies
    | PollSources
    | Commit
    | FlushSinks
    | Prefetch
    | LimitDownloads
    | CancelPrefetch
    | Preload
    | SetVariables
)


class KeyGroupLoad(msgspec.Struct, array_like=True):
    """Little-endian arrays of equal length, for the key groups that a worker has held in one forward group."""

    key_groups: bytes  # uint16
    record_counts: bytes  # float32, since the previous report; for a source, those that arrived in its partitions
    state_bytes: bytes  # int64; 0 for one that it no longer holds


class OriginReport(msgspec.Struct, array_like=True, gc=False):
    """An origin creates records: it is a source, or an operator's windows or timers. Each has its own work budget."""

    work_s: float = 0.0  # the part of EpochDone.work_s spent on its records and on those derived from them
    record_count: int = 0  # read or fired, scaled to an equal share of the load; after a merge, the most
    total_count: int = 0  # by all workers
    backlog_count: int = 0  # left unread, or due and not fired
    search_s: float = 0.0  # spent on finding what is due, however much fires; work_s excludes it
    memory_load: float = 0.0  # the largest batch derived from its records, relative to MemoryBudget.epoch_bytes
    typical_work_s: float = 0.0  # after a merge: work_s without the senders that straggle


class DueRange(msgspec.Struct, array_like=True, gc=False):
    """count windows or timers are due at times that are spread evenly from first_ms to last_ms."""

    first_ms: int
    last_ms: int
    count: int


class SourceTime(msgspec.Struct, array_like=True, gc=False):
    """The watermarks of a source's partitions after an epoch."""

    idle_timeout_s: float
    latest_ms: int  # the highest of all
    has_input: bool = False  # whether any had records with plausible times, or still has unread ones
    # Of the partition with the lowest watermark that is not idle.
    active_ms: int | None = None
    partition: str = ""
    has_steady_lag: bool = False  # of any series that is not idle
    outage_ms: int | None = None  # like active_ms, but without the partitions that IdleRule.trailing_ms excludes
    # The lowest SeriesActivity.active_epoch of the series that are not idle, and the highest of all; 0 without any.
    oldest_active_epoch: int = 0
    last_active_epoch: int = 0
    has_blocked_partition: bool = False  # see Source.get_blocked_partitions
    is_caught_up: bool = False  # whether every record that arrived before the attempt started is read
    end_ms: int | None = None  # once a bounded source is read to its end: its latest event time
    # The following are equal in all workers.
    max_delay_ms: int = 0
    has_append_times: bool = False  # the watermark then follows the clock, so no partition is idle
    merged_until_ms: int | None = None  # the merge time at which the related sources were last cut


class EpochDone(Message):
    """Every operator of the worker has processed epoch. An upload can delay it past that of later epochs.

    ReportMerger combines those of several workers into one for a node, and for the job.
    """

    epoch: int
    work_s: float = 0.0  # wall-clock time spent on the epoch, and on publishing since the previous one
    checkpoint_s: float = 0.0  # the part of it that encoded a checkpoint or published output
    download_wait_s: float = 0.0  # for a lazy restore's reads, which work_s excludes; after a merge, the longest
    total_records_read: int = 0  # by all of the worker's sources
    unread_count: int = 0  # the estimated records that record_limits left unread
    output_load: float = 0.0  # what it added to the output that awaits a checkpoint, in the unit of memory_load
    origins: dict[str, OriginReport] = {}
    offsets: Offsets = {}  # the cuts of the partitions that advanced
    partition_states: PartitionStates = {}  # those that changed, in a checkpoint epoch
    unread_since_s: float | None = None  # the Unix time at which the oldest unread record arrived
    discovered_partitions: PartitionNames = {}  # repeated until a StartEpoch adds them
    source_times: dict[str, SourceTime] = {}
    window_inputs: dict[str, tuple[int, int]] = {}  # by window operator: its records, and how many were late
    # For every operator with windows or timers: its open windows, or its timers up to TIMER_LOOKAHEAD_MS.
    due_ranges: dict[str, list[DueRange]] = {}
    processing_due_ms: list[int] = []  # of each operator whose next processing timer is within a minute
    in_band_watermarks: dict[str, EpochWatermark] = {}  # they replace those of StartEpoch
    segments: list[SegmentRef] = []
    outputs: list[OutputRef] = []
    # Small writes. The agent stores them in the node's bundles and moves them to segments and outputs.
    pending_segments: list[tuple[SegmentInfo, bytes]] = []
    pending_outputs: list[tuple[OutputInfo, bytes]] = []
    # The duration of the slowest upload. From an agent: of any epoch, since its previous report.
    upload_s: float = 0.0
    start_delay_s: float = 0.0  # set by the agent: for how long a long epoch waited in its EpochQueue
    # At the switch: the bytes handed over to this worker, and how long its input waited for them.
    handover_bytes: int = 0
    handover_wait_s: float = 0.0
    # By forward group, if StartEpoch.reports_loads. Another checkpoint has only changed sizes, without record_counts.
    loads: dict[str, KeyGroupLoad] = {}
    work_samples: bytes = b""  # those since the previous report, of any epoch; see work_samples.py


class SourceBacklog(Message):
    """Sent by an agent for all of its workers, since its merged EpochDone waits for the last stage."""

    worker_count: int = 0  # those whose latest EpochDone read records and left others unread
    max_unread_count: int = 0


class WorkSamples(Message):
    """Sent by an agent whose merged EpochDone is delayed. See work_samples.py."""

    content: bytes


class SourcesPolled(Message):
    poll_number: int
    needs_epoch: bool = False  # a source has input or has changed, or a sink has work


class OutputBuffered(Message):
    is_buffered: bool  # whether the worker needs FlushSinks before it is replaced


class DeployRequest(Message):
    """The worker lacks the base of Deploy.delta. The attempt's other messages wait for a Deploy without one."""


class RestoreProgress(Message):
    """A worker that reads segments for its Deploy has loaded their rows. It is sent again once it has the values."""

    duration_s: float  # since the Deploy, like the counts
    request_count: int
    read_bytes: int
    is_complete: bool
    preloaded_bytes: int = 0  # that it took from the downloads of a Preload


class LoanDownloads(Message):
    """Sent after each checkpoint epoch by a worker that has a stateful subtask without key groups of its own."""

    epoch: int
    remaining_bytes: dict[str, int]  # by forward group: borrowed, and not yet copied from the lender


class CopiesDownloaded(Message):
    """Also sent if the download has failed."""

    generation: int
    group: str


class Prefetched(Message):
    generation: int
    epoch: int
    loaded_bytes: int  # in total for this generation
    failure: str = ""  # why the round cannot complete; it can follow the worker's regular reply


class Published(Message):
    """This worker has published all of its parts of epoch."""

    epoch: int


class PartPublished(Message):
    """This worker has published one of its parts."""

    sink: str
    receipt: SinkReceipt


class OutputLost(Message):
    """A destination lacks output for events since covered_until_s. It has it again at this worker's next Published."""

    covered_until_s: float


class CheckpointRequest(Message):
    """A sink must commit dead letters before it can publish. Repeated until they are committed."""


class MetricsReport(Message):
    """Sent every second, or as StartEpoch.spacing_s says."""

    generation: int
    operators: dict[str, OperatorMetrics]
    work: list[GroupWork] = []
    worker_memory_bytes: int = 0  # set by the agent: what each of the job's workers on the node should reserve
    counters: dict[str, float] = {}  # the increments of the job's own counters since the previous report


class Progress(Message):
    """Sent every second while one task of operator takes longer and completes records, or while its setup runs."""

    operator: str
    is_setup: bool = False


class Printed(Message):
    """What the job's code wrote to stdout and stderr."""

    lines: list[tuple[float, str]]  # each with its Unix time


class Stalled(Message):
    """An upload, download or publication is failing and being retried. An empty reason ends the stall."""

    reason: str


class PeerUnreachable(Message):
    """Packets to the worker at address are lost, and a probe has confirmed it. It applies to every attempt."""

    address: str


class EpochAbandoned(Message):
    """The worker has ended its part of the attempt, because an epoch exceeded its budget of memory or time by far."""

    reason: str


class LoansLost(Message):
    """The worker has not started the attempt, because it lacks the state of one of Deploy.continued_loans."""


class Failed(Message):
    """The attempt cannot continue. The agent also sends it when a worker exits, hangs or exhausts memory."""

    reason: str
    # True if a retry is likely to fail again (user code, a corrupt segment, a full disk): back off.
    is_persistent: bool = False
    unreachable_address: str = ""  # of the worker to which a connection failed
    is_node_fault: bool = False  # the worker was stopped from outside
    is_exhausted: bool = False  # of memory or time, which smaller epochs may prevent
    is_user_space_kill: bool = False  # a process other than the agent killed the worker; the OOM killer did not
    worker_memory_bytes: int = 0  # as in MetricsReport, if the worker has exited


WorkerEvent = (
    EpochDone
    | SourceBacklog
    | WorkSamples
    | SourcesPolled
    | OutputBuffered
    | DeployRequest
    | RestoreProgress
    | LoanDownloads
    | CopiesDownloaded
    | Prefetched
    | Published
    | PartPublished
    | OutputLost
    | CheckpointRequest
    | MetricsReport
    | Progress
    | Printed
    | Stalled
    | PeerUnreachable
    | EpochAbandoned
    | LoansLost
    | Failed
)
