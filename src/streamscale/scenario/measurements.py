"""What a run records for its report. Times are wall-clock seconds from the start of the run."""

from dataclasses import dataclass, field
from typing import Literal

import numpy as np
from numpy.typing import NDArray

from streamscale.scenario.curve import Floats

# RunMeasurements.over_capacity_count counts a node at most once in each interval of this length.
CAPACITY_INTERVAL_S = 10


@dataclass
class NodeInterval:
    requested_s: float  # negative or 0 for the initial nodes
    released_s: float | None = None


@dataclass
class RescaleMeasurement:
    """A rescale or migration, from the decision until it was committed or aborted."""

    job: str
    decided_s: float
    finished_s: float
    is_completed: bool
    parallelism: dict[str, int]  # of each operator and source, as requested
    bytes_moved: int = 0
    # The longest gap between commits that advance the source position, minus the checkpoint interval.
    pause_s: float = 0.0
    started_s: float | None = None  # when it went in flight, if that was after decided_s
    reason: str = ""

    def get_start_s(self) -> float:
        return self.decided_s if self.started_s is None else self.started_s


@dataclass
class FaultMeasurement:
    """An event whose action is one of FAULT_ACTIONS."""

    action: str
    target: str
    fired_at_s: float | None = None
    ended_s: float | None = None  # when it was undone
    output_gap_s: float | None = None
    jobs: list[str] | None = None  # the jobs that it can affect; None means all
    rescale_phase: str | None = None  # of the rescale that was in flight when it fired
    process_names: list[str] = field(default_factory=list)


@dataclass
class OutputViolations:
    lost: int = 0
    duplicated: int = 0
    reordered: int = 0
    wrong_value: int = 0
    shared_key_groups: int = 0

    def add_counts(self, other: "OutputViolations") -> None:
        for name, count in vars(other).items():
            setattr(self, name, getattr(self, name) + count)


@dataclass(kw_only=True)
class RunMeasurements:
    mode: Literal["bench", "simulate"]
    policy: str
    rescale_mode: str

    # Samples from 0 to duration_s, in increasing order of time.
    times_s: Floats
    freshness_s: NDArray[np.floating]  # [sample, job], with jobs in the order of Scenario.jobs
    source_rates: Floats  # events/s, summed over all jobs
    backlogs: Floats  # events, summed over all jobs

    nodes: list[NodeInterval]  # the report applies min_billing_s
    busy_slot_s: float  # from warmup_s to duration_s
    initial_parallelism: dict[str, dict[str, int]]  # job -> operator or source -> parallelism
    rescales: list[RescaleMeasurement]
    # Every parallelism that each job ran at, recoveries included. When absent, the two fields above give it.
    assignment_history: dict[str, list[dict[str, int]]] = field(default_factory=dict)
    deferred: dict[str, int]  # reason -> count, after warmup_s
    refused: dict[str, int]
    faults: list[FaultMeasurement] = field(default_factory=list)
    over_capacity_count: int | None  # None if the nodes are on other hosts
    events_appended: int
    final_backlog: int
    target_utilizations: dict[str, float] = field(default_factory=dict)  # by job: the policy's, at the end of the run

    # None in simulate.
    output_violations: OutputViolations | None = None
    control_plane_cpu_s: float | None = None
    node_figures: dict[str, float] | None = None  # CPU time, and the largest used fraction of each resource
    store_put_count: int | None = None
    store_get_count: int | None = None
    store_list_count: int | None = None
    store_bytes_written: int | None = None
