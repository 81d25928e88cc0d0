"""The controller's Prometheus metrics. The number of series does not grow with the number of jobs or nodes."""

import heapq
from collections import Counter
from collections.abc import Iterator, Mapping

from prometheus_client import PROCESS_COLLECTOR, CollectorRegistry, Metric, generate_latest
from prometheus_client.core import CounterMetricFamily, GaugeMetricFamily

from streamscale.cluster.api import ClusterStatus, JobStatus
from streamscale.cluster.controller.endpoints import get_cluster_status
from streamscale.cluster.controller.leader import Leader

# Only this many jobs get series of their own: the unhealthy ones first, then the largest.
MAX_LABELLED_JOB_COUNT = 100
UNHEALTHY_STATES = ("stalled", "failing", "unknown")
JOB_STATES = ("pending", "starting", "running", "rescaling", "cancelling", "cancelled", *UNHEALTHY_STATES)
NODE_STATES = ("starting", "ready", "draining", "lost", "releasing")
# JobStatus field -> metric name and help text.
JOB_GAUGES = {
    "freshness_s": ("job_freshness_seconds", "Age of the oldest source event that no commit covers."),
    "freshness_target_s": ("job_freshness_target_seconds", "The job's freshness target."),
    "source_rate": ("job_source_records_per_second", "Arrival rate at the job's sources."),
    "backlog": ("job_backlog_records", "Unread source records."),
    "subtask_count": ("job_subtasks", "The job's subtasks."),
    "reserved_slots": ("job_reserved_slots", "Slots reserved for the job."),
}


class _Snapshot(CollectorRegistry):
    def __init__(self, metrics: list[Metric]) -> None:
        super().__init__()
        self._metrics = metrics

    def collect(self) -> list[Metric]:
        return self._metrics


async def render_metrics(leader: Leader | None) -> bytes:
    """Return the text exposition format. A standby has only the metrics of its own process."""
    metrics = [*PROCESS_COLLECTOR.collect(), _create_gauge("controller_leader", "1 on the leader.", leader is not None)]
    if leader:
        statuses = leader.list_job_statuses()
        metrics += [
            *_get_fleet_metrics(leader, await get_cluster_status(leader), statuses),
            *_get_job_metrics(statuses),
        ]
    return generate_latest(_Snapshot(metrics))


def _get_fleet_metrics(leader: Leader, cluster: ClusterStatus, statuses: list[JobStatus]) -> list[Metric]:
    job_counts = Counter(status.state for status in statuses)
    node_counts = Counter(node.state for node in leader.nodes.nodes.values())
    outcomes = {outcome: leader.driver.outcome_counts[outcome] for outcome in ("committed", "aborted")}
    gauge, counter = GaugeMetricFamily, CounterMetricFamily
    return [
        _create_family(gauge, "jobs", "Jobs by state.", "state", {state: job_counts[state] for state in JOB_STATES}),
        _create_family(
            gauge, "nodes", "Nodes by state.", "state", {state: node_counts[state] for state in NODE_STATES}
        ),
        _create_gauge("max_nodes", "The most nodes that the controller may hold.", cluster.max_nodes),
        _create_gauge("slots", "Slots of all held nodes.", cluster.slot_count),
        _create_gauge("reserved_slots", "Slots reserved for jobs.", cluster.reserved_slots),
        _create_gauge("machine_saving_ratio", "Node time saved against the last day's peak.", cluster.machine_saving),
        _create_gauge("worst_freshness_seconds", "The worst freshness of any job.", cluster.worst_freshness_s or 0.0),
        _create_gauge("jobs_over_freshness_target", "Jobs over their target.", sum(map(_is_over_target, statuses))),
        _create_gauge("evaluation_age_seconds", "Age of the oldest job evaluation.", cluster.max_evaluation_age_s),
        _create_gauge(
            "provisioning_failing", "1 if the latest node request failed.", bool(leader.nodes.provisioning_error)
        ),
        _create_family(counter, "rescales", "Ended rescales and migrations.", "outcome", outcomes),
        _create_family(counter, "decisions_deferred", "Deferred decisions.", "reason", cluster.deferred),
        _create_family(counter, "decisions_refused", "Refused decisions.", "reason", cluster.refused),
        counter("streamscale_evaluation_errors", "Exceptions in job evaluations.", leader.driver.error_count),
    ]


def _get_job_metrics(statuses: list[JobStatus]) -> Iterator[Metric]:
    def get_priority(status: JobStatus) -> tuple[bool, bool, float, str]:
        return status.state in UNHEALTHY_STATES, _is_over_target(status), status.reserved_slots, status.name

    active = (status for status in statuses if status.state != "cancelled")
    labelled = heapq.nlargest(MAX_LABELLED_JOB_COUNT, active, key=get_priority)
    # Prometheus reserves the label `job` for the scrape configuration.
    health = {status.name: status.state not in UNHEALTHY_STATES for status in labelled}
    yield _create_family(GaugeMetricFamily, "job_healthy", "0 if stalled, failing or unknown.", "job_name", health)
    for field, (name, description) in JOB_GAUGES.items():
        values = {status.name: value for status in labelled if (value := getattr(status, field)) is not None}
        yield _create_family(GaugeMetricFamily, name, description, "job_name", values)


def _is_over_target(status: JobStatus) -> bool:
    return (status.freshness_s or 0.0) > status.freshness_target_s


def _create_gauge(name: str, description: str, value: float) -> Metric:
    return GaugeMetricFamily(f"streamscale_{name}", description, value)


def _create_family(
    family_type: type[GaugeMetricFamily | CounterMetricFamily],
    name: str,
    description: str,
    label: str,
    values: Mapping[str, float],
) -> Metric:
    family = family_type(f"streamscale_{name}", description, labels=[label])
    for label_value, value in values.items():
        family.add_metric([label_value], value)
    return family
