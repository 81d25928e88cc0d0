"""The controller's Prometheus metrics. The set of series changes only when a job is submitted or cancelled."""

from collections import Counter
from collections.abc import Callable, Mapping

from prometheus_client import PROCESS_COLLECTOR, CollectorRegistry, Metric, generate_latest
from prometheus_client.core import CounterMetricFamily, GaugeMetricFamily

from streamscale.cluster.api import UNHEALTHY_CONDITIONS, ClusterStatus, JobStatus
from streamscale.cluster.controller.access import CLUSTER_CALLER, Caller
from streamscale.cluster.controller.endpoints import get_cluster_status
from streamscale.cluster.controller.leader import Leader
from streamscale.cluster.controller.team_endpoints import list_teams
from streamscale.cluster.team_api import TeamStatus
from streamscale.cluster.time_slices import iterate_in_time_slices

JOB_STATES = (
    "pending",
    "starting",
    "running",
    "rescaling",
    "stalled",
    "failing",
    "unknown",
    "cancelling",
    "cancelled",
    "finished",
    "deleting",
)
NODE_STATES = ("starting", "ready", "draining", "lost", "releasing")
# Metric name -> help text, and the value for a job.
JOB_METRICS: dict[str, tuple[str, Callable[[JobStatus], float | None]]] = {
    "healthy": ("0 if stalled, failing, unknown or unhealthy.", lambda job: job.condition not in UNHEALTHY_CONDITIONS),
    "freshness_seconds": ("Age of the oldest uncovered event or unpublished output.", lambda job: job.freshness_s),
    "freshness_target_seconds": ("The job's freshness target.", lambda job: job.freshness_target_s),
    "watermark_lag_seconds": ("Age of the oldest watermark.", lambda job: job.watermark_lag_s),
    "late_records_ratio": ("Share of recent records that a window dropped.", lambda job: job.late_record_share),
    "dead_letters_total": ("Rejected records.", lambda job: job.dead_letter_count),
    "source_records_per_second": ("Arrival rate at the job's sources.", lambda job: job.source_rate),
    "backlog_records": ("Source records that are unread or in flight.", lambda job: job.backlog),
    "subtasks": ("The job's subtasks.", lambda job: job.subtask_count),
    "reserved_slots": ("Slots reserved for the job.", lambda job: job.reserved_slots),
}


class _Snapshot(CollectorRegistry):
    def __init__(self, metrics: list[Metric]) -> None:
        super().__init__()
        self._metrics = metrics

    def collect(self) -> list[Metric]:
        return self._metrics


async def render_metrics(leader: Leader | None, caller: Caller = CLUSTER_CALLER) -> bytes:
    """Return the text exposition format. A standby has only the metrics of its own process."""
    metrics = [*PROCESS_COLLECTOR.collect(), _create_gauge("controller_leader", "1 on the leader.", leader is not None)]
    statuses = leader.list_job_statuses() if leader else []
    if leader:
        metrics += _get_fleet_metrics(leader, await get_cluster_status(leader), statuses)
        metrics += _get_team_metrics(await list_teams(leader, caller))
    active = [
        status for status in statuses if caller.can_see(status.name) and status.state not in ("cancelled", "finished")
    ]
    families = [_render_job_family(name, active) async for name in iterate_in_time_slices(JOB_METRICS)]
    name = "streamscale_operator_state_bytes"
    families.append(f"# HELP {name} The size of a stateful operator's state.\n# TYPE {name} gauge\n")
    async for job in iterate_in_time_slices(active):
        for operator, size_bytes in job.state_bytes.items():
            families.append(f'{name}{{job_name="{job.name}",operator="{operator}"}} {size_bytes}\n')
    name = "streamscale_job_counter_total"
    families.append(f"# HELP {name} A counter of the job's own code.\n# TYPE {name} counter\n")
    async for job in iterate_in_time_slices(active):
        tracked = leader.table.jobs.get(job.name) if leader else None
        for counter, value in tracked.counters.items() if tracked else ():
            families.append(f'{name}{{job_name="{job.name}",counter="{counter}"}} {value}\n')
    return generate_latest(_Snapshot(metrics)) + "".join(families).encode()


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
        _create_gauge("spare_slots", "Spare slots on ready nodes.", cluster.spare_slots),
        _create_gauge("spare_target_slots", "Spare slots that the cluster aims to hold.", cluster.spare_target_slots),
        _create_gauge("machine_saving_ratio", "Node time saved against static allocations.", cluster.machine_saving),
        _create_gauge("worst_freshness_seconds", "The worst freshness of any job.", cluster.worst_freshness_s or 0.0),
        _create_gauge(
            "jobs_over_freshness_target", "Jobs over their target.", sum(job.is_over_target for job in statuses)
        ),
        _create_gauge("evaluation_age_seconds", "Age of the oldest job evaluation.", cluster.max_evaluation_age_s),
        _create_gauge(
            "provisioning_failing", "1 if the latest node request failed.", bool(leader.nodes.provisioning_error)
        ),
        _create_family(counter, "rescales", "Ended rescales and migrations.", "outcome", outcomes),
        _create_family(counter, "decisions_deferred", "Deferred decisions.", "reason", cluster.deferred),
        _create_family(counter, "decisions_refused", "Refused decisions.", "reason", cluster.refused),
        counter("streamscale_evaluation_errors", "Exceptions in job evaluations.", leader.driver.error_count),
    ]


def _get_team_metrics(teams: list[TeamStatus]) -> list[Metric]:
    reserved_slots = {team.name: team.reserved_slots for team in teams}
    quotas = {team.name: quota for team in teams if (quota := team.settings.slot_quota)}
    return [
        _create_family(GaugeMetricFamily, "team_reserved_slots", "Slots reserved for a team.", "team", reserved_slots),
        _create_family(GaugeMetricFamily, "team_slot_quota", "A team's quota of slots.", "team", quotas),
    ]


def _render_job_family(suffix: str, jobs: list[JobStatus]) -> str:
    """prometheus_client is too slow for a series per job. Names need no escaping, and the label `job` is reserved."""
    name, (description, get_value) = f"streamscale_job_{suffix}", JOB_METRICS[suffix]
    header = f"# HELP {name} {description}\n# TYPE {name} {'counter' if name.endswith('_total') else 'gauge'}\n"
    return header + "".join(
        f'{name}{{job_name="{job.name}"}} {float(value)}\n' for job in jobs if (value := get_value(job)) is not None
    )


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
