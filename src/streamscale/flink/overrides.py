"""The parallelism that another client, such as the Flink Kubernetes operator, has chosen for a vertex."""

import re
from collections.abc import Mapping

from msgspec.structs import replace

from streamscale.autoscaler.settings import Bounds, JobSettings, get_group_bounds
from streamscale.flink.topology import Topology

OVERRIDES_KEY = "pipeline.jobvertex-parallelism-overrides"
_GENERATION_ANNOTATION = re.compile(r"flinkdeployment\.flink\.apache\.org/generation\W+(\d+)")


def parse_overrides(config: Mapping[str, str]) -> dict[str, int]:
    """Return the parallelism by vertex ID. Flink writes a map as `a:1,b:2` or as YAML."""
    return {key: int(value) for key, value in re.findall(r"([0-9a-f]{32})\W+(\d+)", config.get(OVERRIDES_KEY, ""))}


def parse_operator_generation(config: Mapping[str, str]) -> str:
    """Return the generation of the FlinkDeployment from which the operator started the cluster, if it did."""
    match = _GENERATION_ANNOTATION.search(config.get("kubernetes.jobmanager.annotations", ""))
    return match[1] if match else ""


def is_operator_managed(config: Mapping[str, str]) -> bool:
    return "$internal.flink.version" in config or bool(parse_operator_generation(config))


def describe_autoscaler_conflict(config: Mapping[str, str], evidence: str, is_sole_autoscaler: bool) -> str:
    """Return why another autoscaler may size the job and what the user must do, or an empty string."""
    if evidence:
        return (
            f"the Kubernetes operator's autoscaler appears to size this job, since {evidence}. "
            "Set `job.autoscaler.enabled: false`, which also clears its overrides, and remove any of your own."
        )
    if is_sole_autoscaler or (config and not is_operator_managed(config)):
        return ""
    cause = "the operator manages this job and hides its settings" if config else "`/jobmanager/config` shows nothing"
    return (
        f"the Kubernetes operator's autoscaler may be enabled, since {cause}. "
        "Set `job.autoscaler.enabled: false`, and confirm that with `--sole-autoscaler`."
    )


def find_autoscaler_evidence(config: Mapping[str, str], topology: Topology, has_foreign_request: bool) -> str:
    """Return what shows that the operator's autoscaler sizes the job, or an empty string.

    The operator removes its own settings from the configuration, so mostly only the autoscaler's effects are visible.
    """
    if parse_overrides(config).keys() >= {vertex.id for vertex in topology.vertices.values()}:
        return f"`{OVERRIDES_KEY}` fixes every vertex"
    if has_foreign_request and is_operator_managed(config):
        return "another client has changed its resource requirements"
    for prefix in ("job.autoscaler", "kubernetes.operator.job.autoscaler"):
        values = config.get(f"{prefix}.enabled", ""), config.get(f"{prefix}.scaling.enabled", "true")
        if all(value.lower() == "true" for value in values):
            return f"`{prefix}.enabled` is true"
    return ""


def pin_overrides(settings: JobSettings, topology: Topology, overrides: Mapping[str, int]) -> JobSettings:
    """Fix each overridden vertex's forward group at its largest override that the user's bounds allow."""
    bounds = dict(settings.bounds)
    for name, (lower, upper) in get_group_bounds(topology.graph, settings).items():
        operators = topology.graph.groups[name].operators
        if override := max(overrides.get(topology.vertices[operator].id, 0) for operator in operators):
            parallelism = min(max(override, lower), upper)
            bounds |= dict.fromkeys(operators, Bounds(parallelism, parallelism))
    return replace(settings, bounds=bounds)
