"""Numbers the operators and forward groups of all jobs, so that one array operation covers every job."""

from collections.abc import Callable, Iterable
from dataclasses import dataclass

import numpy as np

from streamscale.scenario.curve import Floats
from streamscale.scenario.keys import Integers
from streamscale.scenario.model import ScenarioJob


def build_index_array(values: Iterable[int]) -> Integers:
    return np.fromiter(values, np.int64)


def sum_by_index(indexes: Integers, values: Floats, length: int) -> Floats:
    return np.asarray(np.bincount(indexes, values, length), np.float64)


@dataclass(frozen=True)
class _Level:
    """The operators at one distance from the sources, and the edges into them."""

    operators: Integers
    edge_upstreams: Integers
    edge_targets: Integers  # positions in operators


class Topology:
    def __init__(self, jobs: list[ScenarioJob]) -> None:
        self.jobs = jobs
        self.job_indexes = {job.name: index for index, job in enumerate(jobs)}
        self.operators = [(job, spec) for job in jobs for spec in job.graph.operators]
        self.operator_indexes = {(job.name, spec.name): index for index, (job, spec) in enumerate(self.operators)}
        groups = [(job.name, name) for job in jobs for name in job.graph.groups]
        self.group_indexes = {key: index for index, key in enumerate(groups)}
        self.group_jobs = build_index_array(self.job_indexes[job] for job, _ in groups)
        self.operator_jobs = build_index_array(self.job_indexes[job.name] for job, _ in self.operators)
        self.operator_groups = build_index_array(
            self.group_indexes[job.name, job.graph.group_names[spec.name]] for job, spec in self.operators
        )
        _, self.first_operators = np.unique(self.operator_groups, return_index=True)  # by forward group
        starts = np.searchsorted(self.operator_jobs, np.arange(len(jobs) + 1)).tolist()
        self.operator_slices = [slice(starts[index], starts[index + 1]) for index in range(len(jobs))]
        self.sources, self.windows, self.sinks = (
            build_index_array(index for index, (_, spec) in enumerate(self.operators) if spec.kind == kind)
            for kind in ("source", "window", "sink")
        )
        self._levels = self._build_levels()

    def sum_by_group(self, operator_values: Floats) -> Floats:
        return sum_by_index(self.operator_groups, operator_values, len(self.group_jobs))

    def sum_by_job(self, operator_values: Floats) -> Floats:
        return sum_by_index(self.operator_jobs, operator_values, len(self.jobs))

    def map_operators(self, function: Callable[[ScenarioJob, str], float]) -> Floats:
        """Return function(job, operator name) for each operator, and 0 for each source."""
        return np.array([function(job, spec.name) if spec.inputs else 0 for job, spec in self.operators], np.float64)

    def propagate_records(self, emitted: Floats, selectivities: Floats) -> tuple[Floats, Floats]:
        """Return each operator's (input, output) when the sources and windows emit the given record counts."""
        inputs, outputs = np.zeros(len(emitted)), emitted.copy()
        inputs[self.sources] = emitted[self.sources]
        for level in self._levels:
            counts = sum_by_index(level.edge_targets, outputs[level.edge_upstreams], len(level.operators))
            inputs[level.operators] = counts
            outputs[level.operators] += counts * selectivities[level.operators]
        return inputs, outputs

    def _build_levels(self) -> list[_Level]:
        distances: list[int] = []
        edges: dict[int, list[tuple[int, int]]] = {}
        for index, (job, spec) in enumerate(self.operators):
            upstreams = [self.operator_indexes[job.name, edge.upstream] for edge in spec.inputs]
            distances.append(max((distances[upstream] + 1 for upstream in upstreams), default=0))
            for upstream in upstreams:
                edges.setdefault(distances[index], []).append((upstream, index))
        levels = []
        for distance in sorted(edges):
            edge_upstreams, targets = np.array(edges[distance]).T
            operators, edge_targets = np.unique(targets, return_inverse=True)
            levels.append(_Level(operators, edge_upstreams, edge_targets))
        return levels
