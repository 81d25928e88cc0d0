"""One job's files: its decision history, and what must survive a restart of the autoscaler."""

from contextlib import suppress
from pathlib import Path
from typing import Literal

import msgspec
import xxhash

from streamscale.autoscaler.decision import Parallelism
from streamscale.cluster.api import HistoryEntry
from streamscale.errors import InvalidInputError
from streamscale.flink.responses import JobSummary
from streamscale.flink.source_limits import SourceLimit
from streamscale.flink.topology import VertexEdge, sanitize_name
from streamscale.storage.durable_files import write_atomically


class PendingRescale(msgspec.Struct):
    """Resource requirements that Flink has been sent but does not run at yet."""

    entry: HistoryEntry
    previous: Parallelism
    upper_bounds: dict[str, int]  # by vertex ID
    is_adopted: bool = False  # another client wrote them
    checkpoint_count: int = 0  # of finished checkpoints, at the request


class SavedJob(msgspec.Struct):
    version: Literal[1] = 1
    forward_edges: set[VertexEdge] = set()
    pending: PendingRescale | None = None
    autoscaler_state: bytes | None = None
    job_id: str = ""
    # By vertex ID: Flink's upper bounds as last read, and those that another client has changed.
    upper_bounds: dict[str, int] = {}
    overrides: dict[str, int] = {}
    operator_generation: str = ""  # of the deployment to which upper_bounds and overrides apply
    written_upper_bounds: dict[str, int] = {}  # of the last write, which may apply until it has been read back
    source_limits: dict[str, list[SourceLimit]] = {}  # by source name


def name_job(directory: Path, url: str, summary: JobSummary, is_name_shared: bool) -> str:
    """Return the name of a job's files. It depends on the job's ID only while another job has the same Flink name."""
    id_name, stable_name = (
        f"{sanitize_name(summary.name)}-{xxhash.xxh32_hexdigest(f'{url}/{key}'.encode())}"
        for key in (summary.job_id, summary.name)
    )
    if is_name_shared:
        return id_name
    for suffix in ("history.jsonl", "state.json"):
        with suppress(FileNotFoundError, FileExistsError):
            (directory / f"{stable_name}.{suffix}").hardlink_to(directory / f"{id_name}.{suffix}")
            (directory / f"{id_name}.{suffix}").unlink()
    return stable_name


class JobStore:
    def __init__(self, directory: Path, job_name: str, job_id: str) -> None:
        """What the policy has learned outlives job_id, which changes when a job is upgraded."""
        self._state_path = directory / f"{job_name}.state.json"
        self._history_path = directory / f"{job_name}.history.jsonl"
        self._new_entries: list[HistoryEntry] = []
        try:
            self.saved = msgspec.json.decode(self._state_path.read_bytes(), type=SavedJob)
        except FileNotFoundError:
            self.saved = SavedJob()
        except (OSError, msgspec.DecodeError) as error:
            raise InvalidInputError(f"cannot read {self._state_path}: {error}; delete it to start anew") from error
        if self.saved.job_id not in ("", job_id):
            self.saved = SavedJob(autoscaler_state=self.saved.autoscaler_state)
        self.saved.job_id = job_id

    def write_state(self) -> None:
        write_atomically(self._state_path, msgspec.json.encode(self.saved))

    def append_history(self, entry: HistoryEntry) -> None:
        with self._history_path.open("ab") as file:
            file.write(msgspec.json.encode({"version": 1, **msgspec.structs.asdict(entry)}) + b"\n")
        self._new_entries.append(entry)

    def take_new_entries(self) -> list[HistoryEntry]:
        entries, self._new_entries = self._new_entries, []
        return entries
