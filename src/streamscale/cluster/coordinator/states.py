"""The states of a job, and the events that change them. transitions.py has the table.

Each state holds exactly the objects that exist in it.
"""

from dataclasses import dataclass
from typing import Literal

from streamscale.checkpoint.manifest import Deployment
from streamscale.cluster.coordinator.attempt import Attempt
from streamscale.cluster.coordinator.recovery.launch import Launch
from streamscale.cluster.coordinator.rescaling.prefetch import PrefetchRounds
from streamscale.cluster.coordinator.rescaling.rescale import Rescale
from streamscale.cluster.records import RescaleRequest
from streamscale.graph.assignment import Assignment


class State:
    """The base of all states. WithAttempt, WithLaunch and WithRescale are abstract too."""


@dataclass(frozen=True)
class WithAttempt(State):
    attempt: Attempt


@dataclass(frozen=True)
class WithLaunch(State):
    launch: Launch


@dataclass(frozen=True)
class WithRescale(State):
    rescale: Rescale


class Waiting(State):
    """The job is cancelled, or waits for a placement, for its back-off, or for capacity for lost subtasks."""


class Launching(WithLaunch):
    """The next attempt is being committed, and its workers started."""


class Running(WithAttempt):
    """Epochs run, and no rescale is in flight."""


class Placing(WithRescale):
    """A rescale of a job without an attempt reserves its workers."""


@dataclass(frozen=True)
class Reserving(WithRescale, WithAttempt):
    """A rescale of a running job reserves its workers."""


@dataclass(frozen=True)
class Prefetching(WithRescale, WithAttempt):
    """New owners load their key groups while the old owners process records."""

    prefetch: PrefetchRounds


@dataclass(frozen=True)
class Switching(WithRescale, WithAttempt):
    """The new generation takes over. Its first checkpoint commits the rescale, and only a rollback aborts it."""


@dataclass(frozen=True)
class Stopping(WithRescale, WithAttempt):
    """A restart rescale waits for the attempt's last checkpoint."""


@dataclass(frozen=True)
class Relaunching(WithRescale, WithLaunch):
    """A restart rescale has submitted its deployment, so it cannot be aborted, and starts new workers."""


@dataclass(frozen=True)
class Restoring(WithRescale, WithAttempt):
    """A restart rescale waits for the new attempt's first checkpoint."""


@dataclass(frozen=True)
class RecoveryPlanned:
    deployment: Deployment


@dataclass(frozen=True)
class RescalePlanned:
    request: RescaleRequest
    target: Assignment


class PhaseDone:
    """What the state waited for has happened."""


class WorkerStarved:
    """The rescale waits for the job's old worker for longer than a restore on the new one would take."""


@dataclass(frozen=True)
class RescaleFailed:
    """The rescale cannot continue, but the attempt can."""

    reason: str
    outcome: Literal["aborted", "refused"] = "aborted"


@dataclass(frozen=True)
class AttemptEnded:
    """The attempt and any rescale are abandoned. Checkpoints that are already submitted still commit."""

    reason: str
    is_failure: bool = True  # False if the user asked for it
    refusing_nodes: frozenset[str] = frozenset()  # those that did not start their workers


Event = RecoveryPlanned | RescalePlanned | PhaseDone | WorkerStarved | RescaleFailed | AttemptEnded
