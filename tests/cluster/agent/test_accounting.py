from streamscale.autoscaler.metrics import OperatorMetrics
from streamscale.cluster.agent.metrics import MetricsMerger
from streamscale.cluster.agent.reservations import WorkerAccount
from streamscale.protocol.worker import MetricsReport
from streamscale.scheduler.admission import Reservation, find_refusal
from streamscale.scheduler.demand import NodeCapacity


def build_report(generation, **fields):
    return MetricsReport(1, generation, {"map": OperatorMetrics(subtask_count=1, **fields)})


def test_measured_state_raises_a_reservation():
    account = WorkerAccount()
    account.reservation = Reservation(cpu=0.8, disk_bytes=10)
    account.record_metrics(build_report(1, state_bytes=5))
    assert account.get_usage() == Reservation(cpu=0.8, disk_bytes=10)
    account.record_metrics(build_report(2, state_bytes=50))
    assert account.get_usage() == Reservation(cpu=0.8, disk_bytes=50)


def test_overfull_node_accepts_a_request_that_increases_nothing():
    capacity, others, held = NodeCapacity(1, 100, 100), Reservation(1, 100, 100), Reservation(0.5, 50, 50)
    assert find_refusal(capacity, others, held, Reservation(0.4, 50, 50)) == ""
    assert "disk_bytes" in find_refusal(capacity, others, held, Reservation(0.4, 50, 51))


def test_merged_metrics_separate_generations_and_carry_the_oldest_age():
    merger = MetricsMerger()
    merger.add_report(0, build_report(2, age_s=3), now_s=9)
    merger.add_report(1, build_report(2), now_s=8)
    merger.add_report(2, build_report(1), now_s=10)
    reports = merger.take_reports(now_s=10, host_speed=1.0)
    assert [(report.generation, report.operators["map"]) for report in reports] == [
        (1, OperatorMetrics(subtask_count=1)),
        (2, OperatorMetrics(subtask_count=2, age_s=4)),
    ]
    assert merger.take_reports(now_s=11, host_speed=1.0) == []


def test_required_request_cannot_have_memory_that_is_in_use():
    account = WorkerAccount()
    account.reservation, account.memory_bytes = Reservation(memory_bytes=600 << 20), 400 << 20
    assert account.get_usage(is_request_required=True).memory_bytes == 400 << 20
