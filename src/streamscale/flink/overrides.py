"""The parallelism that another client, such as the Flink Kubernetes operator, has chosen for a vertex."""

import re
from collections.abc import Mapping

from msgspec.structs import replace

from streamscale.autoscaler.settings import Bounds, JobSettings, get_group_bounds
from streamscale.flink.topology import Topology

OVERRIDES_KEY = "pipeline.jobvertex-parallelism-overrides"


def parse_overrides(config: Mapping[str, str]) -> dict[str, int]:
    """Return the parallelism by vertex ID. Flink writes a map as `a:1,b:2` or as YAML."""
    return {key: int(value) for key, value in re.findall(r"([0-9a-f]{32})\W+(\d+)", config.get(OVERRIDES_KEY, ""))}


def has_operator_autoscaler(config: Mapping[str, str]) -> bool:
    return any(
        config.get(f"{prefix}.enabled", "").lower() == "true"
        and config.get(f"{prefix}.scaling.enabled", "true").lower() == "true"
        for prefix in ("job.autoscaler", "kubernetes.operator.job.autoscaler")
    )


def pin_overrides(settings: JobSettings, topology: Topology, overrides: Mapping[str, int]) -> JobSettings:
    """Fix each overridden vertex's forward group at its largest override that the user's bounds allow."""
    bounds = dict(settings.bounds)
    for name, (lower, upper) in get_group_bounds(topology.graph, settings).items():
        operators = topology.graph.groups[name].operators
        if override := max(overrides.get(topology.vertices[operator].id, 0) for operator in operators):
            parallelism = min(max(override, lower), upper)
            bounds |= dict.fromkeys(operators, Bounds(parallelism, parallelism))
    return replace(settings, bounds=bounds)
