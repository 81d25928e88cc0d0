"""The phases of an attempt's epochs and checkpoints.

live rescale:  Steady -> Preparing -> SwitchScheduled -> Switched -> SwitchComplete -> Committing -> Releasing -> Steady
interim:       the same up to Committing -> Steady, before the live rescale
aborted:       Preparing -> Steady
end:           Steady, Committing or Releasing -> Draining
"""

from dataclasses import dataclass

from streamscale.cluster.coordinator.epochs.acknowledgements import CheckpointDraft
from streamscale.graph.assignment import Assignment


class Phase:
    # New owners would have to load a key group's new base again.
    allows_bases = True
    # A new owner must have received a series before a partition is added to it.
    allows_partitions = True
    # Whether workers outside the latest assignment may still need commits, to publish their output.
    has_leaving_workers = False
    allows_shifts = True


class Steady(Phase):
    """The latest assignment is committed, and no other worker runs."""


class Preparing(Phase):
    """The workers of the next generation prefetch."""

    allows_bases = False


@dataclass(frozen=True)
class SwitchScheduled(Phase):
    """assignment takes over after the next checkpoint epoch."""

    assignment: Assignment
    handover_since_epoch: int
    has_peer_copies: bool
    allows_bases = allows_shifts = False


class Switched(Phase):
    """Epochs of the new generation run, and its first checkpoint is not complete."""

    allows_bases = allows_partitions = False
    has_leaving_workers = True


@dataclass(frozen=True)
class SwitchComplete(Phase):
    """checkpoint is the new generation's first. It and all later ones wait for the rescale's outcome."""

    checkpoint: CheckpointDraft
    allows_bases = allows_partitions = False
    has_leaving_workers = True


class Committing(Phase):
    """The log has not confirmed the new generation."""

    has_leaving_workers = True


class Releasing(Phase):
    """Workers that the committed rescale removed still have output to publish."""

    has_leaving_workers = True


class Draining(Phase):
    """No epoch starts after the next checkpoint."""

    has_leaving_workers = True
    allows_shifts = False
