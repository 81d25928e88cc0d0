"""The API's bodies for teams, and for the declared jobs of a fleet file."""

from typing import Annotated, Literal

import msgspec

from streamscale.autoscaler.settings import DEFAULT_RESCALE_MODE, JobSettings
from streamscale.errors import InvalidInputError

MAX_SLOT_QUOTA = 1e9

_Digest = Annotated[str, msgspec.Meta(pattern="^[0-9a-f]{64}$")]


class InstallationPendingError(InvalidInputError):
    """HTTP 425: nodes are installing the job's requirements. Repeat the request."""


class TeamSettings(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    # The most slots that the team's jobs reserve together.
    slot_quota: Annotated[float, msgspec.Meta(ge=0.01, le=MAX_SLOT_QUOTA)] | None = None


class TeamUsage(msgspec.Struct, frozen=True):
    """A team's part of ClusterStatus.saving_basis."""

    node_time_s: float = 0.0
    static_node_time_s: float = 0.0
    saving: float | None = None


class TeamStatus(msgspec.Struct, kw_only=True):
    name: str
    settings: TeamSettings
    job_count: int = 0  # without cancelled jobs
    reserved_slots: float = 0.0
    usage: TeamUsage = TeamUsage()


class TokenSecrets(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    """The client creates a token, and sends only its SHA-256 digest and that of its viewer token."""

    digest: _Digest
    viewer_digest: _Digest
    note: Annotated[str, msgspec.Meta(max_length=200)] = ""


class TokenInfo(msgspec.Struct):
    token_id: str
    note: str
    created_at_s: float
    revoked_at_s: float | None


class DeclaredState(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    """A fleet file's drop_state and keep_state. A path takes effect once, when it is added to its list."""

    dropped_paths: tuple[str, ...] = ()
    kept_paths: tuple[str, ...] = ()

    def subtract(self, earlier: "DeclaredState") -> "DeclaredState":
        return DeclaredState(
            tuple(path for path in self.dropped_paths if path not in earlier.dropped_paths),
            tuple(path for path in self.kept_paths if path not in earlier.kept_paths),
        )


class JobOptions(msgspec.Struct, frozen=True, kw_only=True, forbid_unknown_fields=True, omit_defaults=True):
    """Everything that a user sets for a job besides its code and parameters. See SubmitRequest."""

    settings: JobSettings = msgspec.field(default_factory=JobSettings)
    checkpoint_interval_s: float | Literal["auto"] = "auto"
    output_retention_s: float = 0.0
    rescale_mode: Literal["live", "restart"] = DEFAULT_RESCALE_MODE
    static_slots: float = 0.0
    declared_state: DeclaredState = DeclaredState()

    def describe_changes(self, previous: "JobOptions") -> list[str]:
        before, after = previous._format_values(), self._format_values()
        return [f"{name}: {before[name]} -> {value}" for name, value in after.items() if value != before[name]]

    def _format_values(self) -> dict[str, str]:
        values = msgspec.structs.asdict(self.settings) | msgspec.structs.asdict(self)
        values |= {"drop_state": self.declared_state.dropped_paths, "keep_state": self.declared_state.kept_paths}
        del values["settings"], values["declared_state"]
        return {name: msgspec.json.encode(value, order="sorted").decode() for name, value in values.items()}


class JobDeclaration(msgspec.Struct, kw_only=True, gc=False):
    """What `apply` compares with a fleet file."""

    name: str
    desired_state: Literal["running", "finished", "cancelled", "deleted"]
    content_digest: str  # of the code, files and parameters; empty if release 0.5 or an earlier one stored them
    options: JobOptions


class ChangePreview(msgspec.Struct):
    """The change would be accepted now."""

    is_changed: bool
