"""The text that explains an engine job's state in its status."""

from collections import Counter
from collections.abc import Iterable, Iterator, Mapping

from streamscale.autoscaler.decision import Parallelism
from streamscale.autoscaler.metrics import OperatorMetrics
from streamscale.cluster.api import JobDetail
from streamscale.cluster.records import JobSummary
from streamscale.control.work_comparison import SATURATED_LOAD, Bottleneck
from streamscale.graph.assignment import Placement
from streamscale.graph.spec import JobGraph

_MAX_LATE_SHARE = 0.1  # also in deploy/prometheus/alerts.yml
_MAX_NOTABLE_SPEED = 0.85
# The constraints that keep an operator from getting faster.
_LIMITS = (
    "max_parallelism",
    "partition_count",
    "partition_backlog",
    "hot_key",
    "external_limit",
    "slot_quota",
    "team_quota",
    "priority",
    "cluster_capacity",
)


def describe_input_warnings(summary: JobSummary) -> Iterator[str]:
    """Yield what makes a running job unhealthy."""
    for name, operator in summary.metrics.operators.items() if summary.metrics else ():
        if operator.source_warning:
            yield f"Source {name!r}, {operator.source_warning}."
    for name, share in summary.late_shares.items():
        if share > _MAX_LATE_SHARE:
            yield (
                f"Window {name!r} dropped {share:.0%} of its recent records as late. "
                "Check the producers' clocks, or raise the source's max_delay_s or idle_timeout_s."
            )


def describe_missing_output(graph: JobGraph, parallelism: Parallelism, summary: JobSummary) -> Iterator[str]:
    """Yield the reasons why a running job has less output than its input suggests."""
    for name in graph.sources:
        source = summary.metrics.operators.get(name) if summary.metrics else None
        if source and source.subtask_count == parallelism.get(graph.group_names[name]) and not source.partition_count:
            yield f"Source {name!r} has found no input to follow. For files, check its directory and name pattern."
    yield from summary.watermark_delays
    if summary.dead_letter_count:
        yield f"Records rejected: {summary.dead_letter_count:,}. See `streamscale read {summary.name} --dead-letters`."


def compute_busy_fractions(
    graph: JobGraph, placement: Placement, metrics: Mapping[str, OperatorMetrics]
) -> dict[str, float]:
    """Return JobDetail.busy_fractions. A group's subtasks in one slot each have only their part of its time."""
    shared_counts = {group: max(Counter(slots).values(), default=1) for group, slots in placement.items()}
    return {
        name: min(1.0, operator.max_busy_fraction * shared_counts.get(graph.group_names.get(name, ""), 1))
        for name, operator in metrics.items()
    }


def describe_bottleneck(bottlenecks: Iterable[Bottleneck], placement: Placement, speeds: Mapping[str, float]) -> str:
    """Name the subtask or node that the job waits for. A group whose subtasks are all saturated has none."""
    for each in bottlenecks:
        slots, node_id = placement.get(each.group, ()), each.slot.node_id
        if each.slot not in slots or (each.peer_load or 0.0) >= SATURATED_LOAD:
            continue
        text = f"It waits for subtask {slots.index(each.slot)} of {each.group!r} on node {node_id}, which is saturated"
        text += "." if each.peer_load is None else f" while the others are {each.peer_load:.0%} busy."
        if (speed := speeds.get(node_id, 1.0)) < _MAX_NOTABLE_SPEED:
            return f"{text} That node runs at {speed:.0%} of normal speed."
        if each.relative_speed < _MAX_NOTABLE_SPEED:
            return f"{text} It takes {1 / each.relative_speed:.1f} times as long per record."
        return text
    return ""


def describe_lag_cause(
    job: JobDetail, provisioning_error: str, checkpoint_interval_s: float = 0.0, bottleneck: str = ""
) -> str:
    """Return why a running job is over its freshness target, or "" if it is not. See describe_bottleneck."""
    if not job.status.is_over_target or job.status.state not in ("running", "rescaling"):
        return ""
    if not (rows := [row for row in job.operators if row.utilization is not None]):
        return "Its operators have not been measured yet."
    busy = {
        row.operator: job.busy_fractions.get(row.operator, row.busy_fraction or row.utilization or 0.0) for row in rows
    }
    row = max(rows, key=lambda row: busy[row.operator])
    cause = f"The busiest operator is {row.operator!r}, {busy[row.operator]:.0%} busy"
    cause += f" at parallelism {row.current_parallelism}"
    if row.constraint in _LIMITS:
        cause += f", and bound by {row.constraint.replace('_', ' ')}" + (f" ({row.detail})" if row.detail else "")
    cause = f"{bottleneck} {cause}.".lstrip()
    if checkpoint_interval_s >= job.status.freshness_target_s:
        cause = f"Its commits are up to {checkpoint_interval_s:g} s apart; lower --checkpoint-interval-s. {cause}"
    if job.status.backlog:
        cause += f" {job.status.backlog:,} records are not processed yet."
    if job.status.autoscaling != "on":
        cause += f" Autoscaling is {job.status.autoscaling}."
    return f"{cause} New nodes do not start: {provisioning_error}" if provisioning_error else cause
