"""What a job file can ask about the job that it runs in."""

from dataclasses import dataclass, field
from typing import NamedTuple


class SubmittedFile(NamedTuple):
    """An input file as `submit` saw it. The checksums are those of its first and its last 4 KiB."""

    name: str
    size_bytes: int
    first_checksum: int
    last_checksum: int
    inode: int = 0  # 0 in a record that does not have it


SubmittedFiles = dict[str, list[SubmittedFile]]  # by the absolute path of the directory


@dataclass
class JobContext:
    """A process loads one job, so it has one context. The worker keeps it current."""

    # Given at submission; readable while the job file loads.
    parameters: dict[str, str] = field(default_factory=dict)
    # Changeable while the job runs.
    variables: dict[str, str] = field(default_factory=dict)
    dropped_state: tuple[str, ...] = ()  # see JobProgram
    submitted_at_s: float = 0.0  # the Unix time of the job's first submission; 0 if it is unknown
    job_name: str = ""  # set only in a worker
    store_url: str = ""  # of the checkpoint store; set only in a worker
    attempt: int = 0
    generation: int = 0
    # By operator name: its parallelism, and the indexes of its subtasks in this worker.
    parallelism: dict[str, int] = field(default_factory=dict)
    subtask_indexes: dict[str, list[int]] = field(default_factory=dict)
    submitted_files: SubmittedFiles = field(default_factory=dict)  # at the job's first submission


_context = JobContext()


def get_context() -> JobContext:
    return _context
