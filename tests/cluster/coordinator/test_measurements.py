import numpy as np
import pytest
from msgspec.structs import replace

from streamscale.autoscaler.metrics import OperatorMetrics
from streamscale.cluster.coordinator.measurements import JobMeasurements
from streamscale.graph.assignment import Slot
from streamscale.protocol.worker import EpochDone, KeyGroupLoad, MetricsReport, OriginReport, StartEpoch
from tests.cluster.coordinator.simulation.worker import GRAPH

PARALLELISM = {"events": 1, "count": 2}


def add_metrics(measurements, node_id, now_s, generation=1, **operators):
    measurements.add_metrics(Slot(node_id, -1), MetricsReport(1, generation, operators), now_s)


def build_loads(key_groups, record_counts):
    arrays = [np.array(key_groups, "<u2"), np.array(record_counts, "<f4"), np.full(len(key_groups), 100)]
    return {"count": KeyGroupLoad(*(array.tobytes() for array in arrays))}


def test_merged_metrics_cover_one_generation_and_show_the_oldest_report():
    measurements = JobMeasurements({}, None)
    for node_id, now_s, generation in [("a", 4, 2), ("b", 9, 2), ("c", 9, 1), ("d", 9, 3)]:
        add_metrics(measurements, node_id, now_s, generation, count=OperatorMetrics(subtask_count=1, age_s=0.5))
    operators = measurements.merge_metrics(1, 2, now_s=10).operators
    assert operators == {"count": OperatorMetrics(subtask_count=2, age_s=6.5)}
    assert measurements.merge_metrics(2, 2, now_s=10) is None


def test_records_in_flight_count_as_backlog_until_their_epoch_completes():
    measurements, backlogs = JobMeasurements({}, None), []
    add_metrics(measurements, "a", 0, events=OperatorMetrics(1, records_in=1000, backlog=5, partition_count=1))
    for epoch, (generation, record_count) in enumerate([(0, 700), (1, 100), (1, 900), (1, 50)]):
        report = EpochDone(1, epoch, origins={"events": OriginReport(total_count=record_count)})
        measurements.add_processed_records(StartEpoch(1, epoch, generation, False), report)
        backlogs.append(measurements.merge_metrics(1, 1, now_s=0).operators["events"].backlog)
    assert backlogs == [1005, 905, 5, 5]


def test_state_is_assumed_uniform_until_it_is_reported():
    measurements = JobMeasurements({"count": 1200}, None)
    assert measurements.get_key_group_stats(GRAPH, {})["count"].state_bytes.tolist() == [200] * 6
    measurements.add_loads(build_loads(range(6), [1] * 6), 6)
    assert measurements.state_bytes == {"count": 600}


def test_key_groups_keep_their_load_when_they_change_owners():
    measurements = JobMeasurements({}, None)
    measurements.add_loads(build_loads(range(6), [3000] * 3 + [1000] * 3), 6)
    measurements.add_loads(build_loads([4, 5, 0, 1, 2, 3], [1, 1, 3, 3, 0, 0]), 6)
    loads = measurements.get_key_group_stats(GRAPH, {})["count"].loads
    assert (loads / loads.min()).round(1).tolist() == [3, 3, 3, 1, 1, 1]


def test_key_groups_of_idle_partitions_have_load():
    stats = JobMeasurements({}, None).get_key_group_stats(GRAPH, {"events": ["first", "second"]})
    assert np.flatnonzero(stats["events"].loads).tolist() == [0, 1]


def test_loads_need_complete_metrics():
    measurements = JobMeasurements({}, None)
    for now_s in (96, 100):
        source = OperatorMetrics(1, elapsed_s=now_s, busy_s=now_s / 4)
        add_metrics(measurements, "a", now_s, events=source, count=source, publish=source)
        loads = measurements.sample_loads(measurements.merge_metrics(1, 1, now_s), GRAPH, PARALLELISM)
    assert {group: load.cpu for group, load in loads.items()} == {"events": 0.25}


def test_differences_that_chance_explains_do_not_count_as_load():
    measurements = JobMeasurements({}, None)
    measurements.add_loads(build_loads(range(6), [1, 3, 2, 0, 4, 2]), 6)
    assert measurements.get_key_group_stats(GRAPH, {})["count"].loads.tolist() == [2] * 6


@pytest.mark.parametrize("has_load_by_size", [True, False])
def test_few_records_tell_whether_load_follows_state_size(has_load_by_size):
    """Moves select key groups by size, so an error of the small ones' load accumulates over rescales."""
    graph, generator = replace(GRAPH, key_group_count=16384), np.random.default_rng(0)
    sizes, measurements = generator.poisson(5, graph.key_group_count), JobMeasurements({}, None)
    true_loads = sizes / sizes.sum() if has_load_by_size else np.full(len(sizes), 1 / len(sizes))
    for _ in range(20):
        arrays = np.arange(len(sizes), dtype="<u2"), generator.poisson(2000 * true_loads).astype("<f4"), sizes
        measurements.add_loads({"count": KeyGroupLoad(*(array.tobytes() for array in arrays))}, len(sizes))
    loads = measurements.get_key_group_stats(graph, {})["count"].loads
    for is_selected in (sizes <= 3, loads <= np.quantile(loads, 0.25)):
        assert loads[is_selected].sum() / loads.sum() == pytest.approx(true_loads[is_selected].sum(), rel=0.05)
