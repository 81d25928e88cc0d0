"""Everything that the clients of one run sent and received. Times are Unix seconds."""

from typing import Any

import msgspec

from streamscale.checkpoint.manifest import JobCommit
from streamscale.cluster.api import HistoryEntry


class Event(msgspec.Struct):
    id: int  # increases within a partition
    partition: int
    user: str  # occurs in one partition only, as does account
    account: int
    item: int  # occurs in all partitions
    time_ms: int
    is_in_new_partition: bool = False  # the watermark does not wait for a partition that is yet to be discovered
    is_final: bool = False  # advances the watermark at the end of the run; its own window stays open
    cost_ms: int = 0  # in the ledger job
    ordered_time_ms: int = 0  # increases with each append to any file


class Price(msgspec.Struct):
    item: int
    price: int  # unique
    ordered_time_ms: int = 0


class Fault(msgspec.Struct):
    role: str
    action: str
    target: str
    start_s: float
    end_s: float
    is_isolated: bool = False  # under steady load, with no other fault and no request
    undone_at_s: float = 0.0  # when the undo that began at end_s had restarted its servers and readers


class ShiftEntry(msgspec.Struct):
    time_s: float
    job: str
    coordinator: str
    is_random: bool
    is_interim: bool = False  # a worker of the assignment owns no key group
    is_during_rescale: bool = False
    moves_partitions: bool = False
    loans: set[tuple[str, str]] = set()  # the nodes of the lender and the borrower of each loan that it leaves


class Request(msgspec.Struct):
    time_s: float
    job: str
    action: str
    arguments: dict[str, Any]
    outcome: str = "unknown"  # or accepted, refused


class JobSample(msgspec.Struct):
    time_s: float
    job: str
    state: str
    reason: str
    parallelism: dict[str, int]  # by operator
    bounds: dict[str, tuple[int, int | None]]
    freshness_s: float | None = None
    requested_at_s: float = 0.0  # time_s is that of the response


class Restore(msgspec.Struct):
    """A restore of the checkpoint store, which abandons what was committed between backup_s and time_s."""

    backup_s: float
    time_s: float
    snapshot_count: int  # the table snapshots that precede it
    table_snapshot: dict[int, tuple[int, int, int]]  # its values stay until a sink is rewound, and may then fall


class TableLoss(msgspec.Struct):
    """A failover of PostgreSQL to a replica that lacks the transactions between copied_at_s and time_s."""

    copied_at_s: float
    time_s: float
    snapshot_count: int  # the table snapshots that precede it


class AbandonedOutput(msgspec.Struct):
    """The lines that were at followed[index:] until a restore replaced them."""

    index: int
    lines: list[bytes]
    received_at_s: float  # of the first line


class Output(msgspec.Struct):
    """The lines of `streamscale read --with-metadata` for one sink."""

    followed: list[bytes] = []  # from `read --follow`, which only a restore restarts
    received_at_s: list[float] = []
    reread_checksums: list[int] = []  # of the lines of a new `read` at the end
    reread_at_s: float = 0.0  # when that `read` printed its first line
    abandoned: list[AbandonedOutput] = []
    expired: list[tuple[float, list[bytes]]] = []  # when a restarted reader skipped old lines, and those lines


class Recording(msgspec.Struct):
    steady_rate: int  # events/s
    events: list[Event] = []  # indexed by ID
    appended_at_s: list[float] = []  # when each event's fsync returned
    prices: list[Price] = []  # in time order
    malformed_lines: list[str] = []
    faults: list[Fault] = []
    requests: list[Request] = []
    steady_periods: list[tuple[float, float]] = []  # constant rate, no fault and no request
    outputs: dict[str, Output] = {}  # by "job/sink"
    samples: list[JobSample] = []
    history: dict[str, list[HistoryEntry]] = {}  # by job: every entry that had an outcome, and those still open
    outcome_changes: list[tuple[HistoryEntry, HistoryEntry]] = []  # an entry with an outcome, and its replacement
    commits: list[JobCommit] = []  # their checkpoints have only the epoch, generation and time
    operation_counts: dict[str, int] = {}  # of compactions and prefetch rounds, by kind
    file_checksums: dict[str, set[int]] = {}  # every content that was seen under each name; -1 once it is missing
    file_modified_at_s: dict[str, float] = {}  # by name
    file_records: list[dict[str, Any]] = []  # in the order of the file names
    file_written_at_s: list[float] = []  # per record
    table_rows: list[dict[str, Any]] = []  # in insertion order
    table_inserted_at_s: list[float] = []
    upserted_rows: list[dict[str, Any]] = []
    # Per query: key -> (inserted rows, their highest count, the count of the upserted row).
    table_snapshots: list[dict[int, tuple[int, int, int]]] = []
    topic_records: list[dict[str, Any]] = []  # of the relay job's output topic, by partition and offset
    rolled_records: list[dict[str, Any]] | None = None  # of the archive job, in the order of the file names
    shifts: list[ShiftEntry] = []
    table_losses: list[TableLoss] = []
    liveness_failures: list[str] = []
    restores: list[Restore] = []
    load_samples: list[tuple[float, float]] = []  # (time, the usable cores' utilization since the previous sample)


def is_abandoned(recording, time_s):
    return any(restore.backup_s <= time_s <= restore.time_s for restore in recording.restores)


def decode_lines(lines):
    """Return their records, without the non-deterministic field."""
    records = [msgspec.json.decode(line)["record"] for line in lines]
    for record in records:
        record.pop("worker_pids", None)
    return records


def decode_records(recording, name):
    return decode_lines(recording.outputs[name].followed)


def get_event_outputs(recording):
    """Return, by job, the output that has one record per event."""
    suffixes = ("count-output", "user-output", "join-output", "lookup-output")
    return {name.split("/")[0]: output for name, output in recording.outputs.items() if name.endswith(suffixes)}
