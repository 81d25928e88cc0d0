"""Finds what a Flink job lacks for autoscaling, and describes it to the user."""

from collections.abc import Mapping
from dataclasses import dataclass, field

from streamscale.autoscaler.settings import JobSettings
from streamscale.flink.metrics import BACKPRESSURE_THRESHOLD, lacks_busy_time
from streamscale.flink.snapshot import BACKLOG, BACKPRESSURED_TIME, RECORDS_OUT, JobSnapshot
from streamscale.flink.topology import Topology

ADVICE_ONLY = "Advice only"  # starts each message that says why the job cannot be rescaled


@dataclass
class Diagnosis:
    messages: list[str] = field(default_factory=list)
    is_advisory: bool = False  # the job can only get recommendations
    is_read_only: bool = False  # not even a manual rescale is applied
    is_demand_known: bool = True
    has_backlog_metrics: bool = True
    unmeasured_groups: set[str] = field(default_factory=set)


def diagnose_job(
    snapshot: JobSnapshot,
    topology: Topology,
    settings: JobSettings,
    config: Mapping[str, str],
    overrides: Mapping[str, int],
    autoscaler_conflict: str,
) -> Diagnosis:
    diagnosis = Diagnosis()
    if autoscaler_conflict:
        diagnosis.is_advisory = diagnosis.is_read_only = True
        diagnosis.messages.append(f"{ADVICE_ONLY}: {autoscaler_conflict}")
    if names := [name for name, vertex in topology.vertices.items() if vertex.id in overrides]:
        diagnosis.messages.append(f"Another client overrides the parallelism of {', '.join(names)}, so it is kept.")
    if any(vertex.slot_sharing_group_id is None for vertex in topology.vertices.values()):
        diagnosis.messages.append("This Flink version reports no slot sharing groups, so slots are counted for one.")
    if snapshot.requirements is None:
        diagnosis.is_advisory = diagnosis.is_read_only = True
        diagnosis.messages.append(
            f"{ADVICE_ONLY}: the job does not use the adaptive scheduler; set `jobmanager.scheduler: adaptive`."
        )
    if not snapshot.has_checkpoint:
        diagnosis.is_advisory = diagnosis.is_read_only = True
        diagnosis.messages.append(
            f"{ADVICE_ONLY}: the job has no completed checkpoint, or takes none periodically, "
            "so a restart would lose its progress; check `execution.checkpointing.interval`."
        )
    for name, vertex in topology.vertices.items():
        sample = snapshot.samples[vertex.id]
        if vertex.is_finished:
            diagnosis.unmeasured_groups.add(topology.graph.group_names[name])
            continue
        if lacks_busy_time(sample):
            diagnosis.unmeasured_groups.add(topology.graph.group_names[name])
            diagnosis.messages.append(f"{name} keeps its parallelism: a legacy SourceFunction reports no busy time.")
        backpressured = sample.metrics.get(BACKPRESSURED_TIME)
        # Kafka's source registers the metric at its first record.
        has_records = sample.get_operator_sum(RECORDS_OUT) or (backpressured and sample.metrics[RECORDS_OUT].sum)
        if (
            name in topology.graph.sources
            and backpressured
            and has_records
            and sample.get_operator_sum(BACKLOG) is None
        ):
            diagnosis.is_advisory, diagnosis.has_backlog_metrics = True, False
            if backpressured.avg > BACKPRESSURE_THRESHOLD * (snapshot.now_ms - vertex.start_ms):
                diagnosis.is_demand_known = False
            diagnosis.messages.append(
                f"{ADVICE_ONLY}: {name} has no `{BACKLOG}` metric, so its consumption rate stands in for its demand, "
                "which is too low under backpressure."
            )
    unknown_names = [name for name in settings.bounds if name not in topology.vertices]
    unknown_names += [entry.source for entry in settings.schedules if entry.source not in topology.graph.sources]
    if unknown_names:
        diagnosis.messages.append(f"Settings for {', '.join(unknown_names)} are ignored: the job has no such vertex.")
    return diagnosis
