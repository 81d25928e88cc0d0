"""The body of a job submission. It imports NumPy, which the other API types, and so `status`, do without."""

import hashlib
from typing import Any, Literal

import msgspec

from streamscale.api.context import SubmittedFiles
from streamscale.autoscaler.settings import JobSettings
from streamscale.checkpoint.manifest import RescaleMode
from streamscale.cluster.team_api import DeclaredState
from streamscale.errors import InvalidInputError
from streamscale.graph.spec import JobGraph
from streamscale.protocol.worker import JobProgram
from streamscale.scheduler.demand import JobDemand


class SubmitRequest(msgspec.Struct, kw_only=True, forbid_unknown_fields=True):
    """Creates a job, or replaces the code of an existing one. None keeps the existing value or the default."""

    graph: JobGraph
    program: JobProgram
    settings: JobSettings | None = None
    settings_patch: dict[str, Any] = {}  # a JSON merge patch, applied to settings or to the existing ones
    checkpoint_interval_s: float | Literal["auto"] | None = None
    rescale_mode: RescaleMode | None = None
    output_retention_s: float | None = None  # 0 keeps committed output forever, which is the default
    variables: dict[str, str] | None = None
    initial_demand: JobDemand | None = None  # reserved until the job has been measured
    static_slots: float | None = None  # what the job would hold without autoscaling; 0 estimates it, the default
    dropped_state: tuple[str, ...] = ()  # operators and state fields whose stored data may be dropped
    kept_state: tuple[str, ...] = ()  # operators whose key is derived differently, with the same result
    # Those of its paths that the job's previous declaration lacks are added to dropped_state and kept_state.
    declared_state: DeclaredState | None = None
    required_modules: tuple[str, ...] = ()  # the installed ones that the code imports, which a node must have
    # Only recorded, for the next submission: how program.files were selected.
    included_paths: tuple[str, ...] = ()
    excluded_names: tuple[str, ...] = ()
    # The graph that the current code builds now. It supplies the state schemas and keys that an old record lacks.
    previous_graph: JobGraph | None = None
    submitted_files: SubmittedFiles = {}  # stored only for a new job


def compute_content_digest(program: JobProgram) -> str:
    """Identify the code, files and parameters. Another checkout of the same files has the same digest."""
    content = (program.file_name, program.source_code, program.parameters, program.files, program.working_files)
    return hashlib.sha256(msgspec.msgpack.encode(content, order="sorted")).hexdigest()[:32]


class StoredSubmission(msgspec.Struct, kw_only=True):
    program: JobProgram | None  # None if its object is missing or corrupt
    program_error: str = ""  # then names the object
    parameter_names: tuple[str, ...] | None = None  # None before release 0.5
    version: int = 0
    graph: JobGraph
    included_paths: tuple[str, ...]
    excluded_names: tuple[str, ...]
    required_modules: tuple[str, ...] = ()  # known only to the client that has packaged it

    def require_program(self) -> JobProgram:
        if self.program is None:
            raise InvalidInputError(self.program_error)
        return self.program


class SourceSuccessor(msgspec.Struct):
    """A source that a later version has instead of another one. It can be the same source under a new name."""

    version: int
    source: str
    later_partitions: list[str]


class SourcePosition(msgspec.Struct):
    """Where a source stands in a savepoint. offsets and states are by index in partitions."""

    partitions: list[str]
    offsets: dict[int, int]
    states: dict[int, bytes]
    later_partitions: list[str] = []  # that the job began to read after the savepoint
    successors: list[SourceSuccessor] = []
    deleted_partitions: list[str] = []  # the later ones, also of successors, that were deleted or rotated
