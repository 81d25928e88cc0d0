"""Converts what a run observed into the measurements that its report is built from."""

import dataclasses
import math

import numpy as np

from streamscale.cluster.coordinator.epochs.long_epochs import MAX_PERIOD_S, MIN_FLEET_JOB_COUNT
from streamscale.scenario.bench.request_log import count_requests
from streamscale.scenario.bench.run import BenchRun
from streamscale.scenario.bench.trace import JobTrace
from streamscale.scenario.checker.log_checker import check_committed_output
from streamscale.scenario.curve import Floats
from streamscale.scenario.measurements import FaultMeasurement, NodeInterval, RescaleMeasurement, RunMeasurements

# Not a divisor of a second, so that samples see every phase of a checkpoint interval.
SAMPLE_INTERVAL_S = 0.047
# Of all jobs together. Beyond it the interval is a multiple of the above.
MAX_SAMPLE_COUNT = 40_000_000
# A fault's output gap is the longest one from its start until this long after its end, or its start if it is permanent.
FAULT_OBSERVATION_S = 5.0


def build_measurements(run: BenchRun) -> RunMeasurements:
    """Check the committed output, and evaluate the traces."""
    duration_s, start_time_s, traces = run.scenario.table.duration_s, run.timer.start_time_s, run.traces.values()
    observed = {name: trace.checkpoints for name, trace in run.traces.items()}
    violations = check_committed_output(run.scenario, run.store, run.shards, observed)
    violations.lost += run.unreadable_record_count
    violations.shared_key_groups = sum(trace.shared_key_group_count for trace in traces)
    interval_s = SAMPLE_INTERVAL_S * math.ceil(len(traces) * duration_s / SAMPLE_INTERVAL_S / MAX_SAMPLE_COUNT)
    times_s = np.linspace(0, duration_s, int(duration_s / interval_s) + 2)
    appended_counts = sum(log.get_total_counts(times_s) for trace in traces for log in trace.logs.values())
    gaps = {name: trace.get_commit_gaps(run.drained_s) for name, trace in run.traces.items()}
    history = {
        name: [_expand_groups(trace, parallelism) for parallelism in trace.parallelisms]
        for name, trace in run.traces.items()
    }
    events_appended = sum(trace.count_appended(duration_s) for trace in traces)
    measurements = RunMeasurements(
        mode="bench",
        policy=run.policy,
        rescale_mode=run.rescale_mode,
        times_s=times_s,
        freshness_s=np.array([trace.sample_freshness(times_s) for trace in traces]).T,
        source_rates=np.gradient(appended_counts, times_s),
        backlogs=np.interp(times_s, [each.time_s for each in run.samples], [each.backlog for each in run.samples]),
        nodes=[
            NodeInterval(node.requested_at_s - start_time_s, node.released_at_s and node.released_at_s - start_time_s)
            for node in run.nodes
        ],
        busy_slot_s=run.busy_slot_s,
        initial_parallelism={name: parallelisms[0] for name, parallelisms in history.items()},
        rescales=[each for name, trace in run.traces.items() for each in _list_rescales(run, trace, gaps[name])],
        assignment_history=history,
        deferred=run.deferred,
        refused=run.refused,
        faults=[_add_output_gap(fault, list(gaps.values())) for fault in run.faults],
        over_capacity_count=None,
        events_appended=events_appended,
        final_backlog=events_appended - sum(trace.count_covered(duration_s) for trace in traces),
        target_utilizations=run.target_utilizations,
        output_violations=violations,
    )
    if run.cluster.local and run.resources:
        run.resources.load_busy_log(duration_s)
        measurements.over_capacity_count = run.resources.count_over_capacity()
        measurements.control_plane_cpu_s = run.resources.get_control_cpu_s()
        measurements.node_figures = run.resources.get_node_figures()
        totals = count_requests(run.cluster.local.directory.root)
        measurements.store_put_count, measurements.store_bytes_written = totals.put_count, totals.bytes_written
        measurements.store_get_count, measurements.store_list_count = totals.get_count, totals.list_count
    return measurements


def _expand_groups(trace: JobTrace, parallelism: dict[str, int]) -> dict[str, int]:
    return {operator: parallelism[group] for operator, group in trace.job.graph.group_names.items()}


def _find_longest_gap_s(gaps: tuple[Floats, Floats], from_s: float, to_s: float) -> float:
    starts_s, ends_s = gaps
    return float((ends_s - starts_s)[(ends_s >= from_s) & (starts_s <= to_s)].max(initial=0))


def _add_output_gap(fault: FaultMeasurement, job_gaps: list[tuple[Floats, Floats]]) -> FaultMeasurement:
    if fault.fired_at_s is None:
        return fault
    to_s = (fault.ended_s or fault.fired_at_s) + FAULT_OBSERVATION_S
    gap_s = max(_find_longest_gap_s(gaps, fault.fired_at_s, to_s) for gaps in job_gaps)
    return dataclasses.replace(fault, output_gap_s=gap_s)


def _list_rescales(run: BenchRun, trace: JobTrace, gaps: tuple[Floats, Floats]) -> list[RescaleMeasurement]:
    start_time_s, interval_s = run.timer.start_time_s, run.scenario.table.checkpoint_interval_s
    if len(run.traces) >= MIN_FLEET_JOB_COUNT and len(gaps[0]):  # A small job then has a longer interval.
        interval_s = max(interval_s, min(MAX_PERIOD_S, float(np.median(gaps[1] - gaps[0]))))
    rescales = []
    for record in trace.rescales.values():
        if not record.old_parallelism or record.outcome == "refused":
            continue
        started_s = record.started_at_s - start_time_s
        finished_s = run.drained_s if record.ended_at_s is None else record.ended_at_s - start_time_s
        rescales.append(
            RescaleMeasurement(
                job=trace.job.name,
                decided_s=record.requested_at_s - start_time_s,
                started_s=started_s,
                finished_s=finished_s,
                is_completed=record.outcome == "completed",
                parallelism=_expand_groups(trace, record.new_parallelism),
                bytes_moved=record.bytes_moved,
                pause_s=max(0.0, _find_longest_gap_s(gaps, started_s, finished_s) - interval_s),
                reason=" ".join(filter(None, (record.reason, record.failure))),
            )
        )
    return rescales
