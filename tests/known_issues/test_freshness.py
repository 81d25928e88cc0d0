"""Late output, in simulated scenarios and in the coordinator's virtual time."""

import pytest

from streamscale.cluster.coordinator.epochs.pacing import EpochPacer
from streamscale.scenario.simulator.run import Simulation
from tests.cluster.coordinator.pipeline_model import PipelineModel
from tests.cluster.coordinator.simulation.cluster import parse_placement, run_checked_job
from tests.scenario.simulator.test_hot_keys import simulate_slow_node
from tests.support.scenarios import build_event, build_operator, create_scenario

TARGET_S = 5
SHARED_HOSTS = {"speed_spread": 0.06, "core_wait_fraction": 0.13, "transfer_cpu_factor": 2}


def simulate_max_lag_s(directory, **keys):
    return Simulation(create_scenario(directory, **keys)).run_to_end().freshness_s.max()


def simulate_busy_job(directory, events, state_bytes_per_key=10_000):
    """Return the highest lag of a job with 210 GB of state on about 16 machines of one core."""
    return simulate_max_lag_s(
        directory,
        duration_s=200,
        target_utilization=0.75,
        events=events,
        cluster={"max_nodes": 24, "slots_per_node": 1, "disk_per_node_mb": 22_000, **SHARED_HOSTS},
        source={"peak_rate": 8000, "key_count": 21 * 10**6, "zipf_exponent": 0},
        counter={"cost_us": 1400, "state_bytes_per_key": state_bytes_per_key, "preload_state": True},
        job={"key_groups": 1024},
    )


def simulate_small_job(directory, events=(), core_wait_fraction=0, **counter):
    """Return the highest lag of a job with a load of 4 slots."""
    return simulate_max_lag_s(
        directory,
        events=events,
        cluster={"max_nodes": 8, "node_startup_s": 10, "core_wait_fraction": core_wait_fraction},
        source={"peak_rate": 4000},
        counter={"cost_us": 1000, **counter},
    )


def test_simulated_jobs_are_fresh_without_a_trigger(tmp_path):
    assert simulate_busy_job(tmp_path, []) <= TARGET_S
    assert simulate_small_job(tmp_path) <= TARGET_S


@pytest.mark.xfail(reason="A lost or slow machine makes a busy job late", strict=True, raises=AssertionError)
@pytest.mark.parametrize("event", [("kill", "node"), ("slow", "node", 0.1)], ids=["lost", "slow"])
def test_busy_job_stays_fresh_through_a_node_fault(tmp_path, event):
    assert simulate_busy_job(tmp_path, [build_event(60, *event)]) <= TARGET_S


@pytest.mark.xfail(reason="A lost or slow machine makes a busy job late", strict=True, raises=AssertionError)
def test_hot_key_leaves_a_slow_node_that_runs_its_whole_operator(tmp_path):
    assert simulate_slow_node(tmp_path, slots_per_node=4).freshness_s[-1] <= TARGET_S


@pytest.mark.parametrize(("factor", "ramp_s", "state_bytes_per_key"), [(1.27, 60, 10_000), (1.5, 90, 100)])
def test_job_stays_fresh_through_a_small_scale_up_or_with_small_state(tmp_path, factor, ramp_s, state_bytes_per_key):
    events = [build_event(30, "scale_traffic", "events", factor, ramp_s=ramp_s)]
    assert simulate_busy_job(tmp_path, events, state_bytes_per_key) <= TARGET_S


@pytest.mark.xfail(reason="Moving large state makes a busy job late", strict=True, raises=AssertionError)
def test_large_state_stays_fresh_through_a_scale_up(tmp_path):
    events = [build_event(30, "scale_traffic", "events", 1.5, ramp_s=90)]
    assert simulate_busy_job(tmp_path, events) <= TARGET_S


@pytest.mark.xfail(reason="Unmeasured work finds a job too small", strict=True, raises=AssertionError)
def test_job_is_fresh_from_its_start(tmp_path):
    assert simulate_small_job(tmp_path, initial_parallelism=1) <= TARGET_S


@pytest.mark.xfail(reason="Unmeasured work finds a job too small", strict=True, raises=AssertionError)
def test_job_stays_fresh_when_a_producer_flushes_a_stall(tmp_path):
    assert simulate_small_job(tmp_path, [build_event(60, "add_backlog", "events", 80_000)]) <= TARGET_S


@pytest.mark.xfail(reason="Unmeasured work finds a job too small", strict=True, raises=AssertionError)
def test_first_firing_of_a_window_is_fresh(tmp_path):
    operators = [
        build_operator("totals", "window", "events:hash", cost_us=300, window_s=120),
        build_operator("store", "sink", "totals:hash", cost_us=300),
    ]
    source = {"peak_rate": 5000, "key_count": 200_000, "zipf_exponent": 0}
    keys = {"duration_s": 180, "cluster": {"max_nodes": 40}, "source": source, "job": {"operators": operators}}
    assert simulate_max_lag_s(tmp_path, **keys) <= TARGET_S


@pytest.mark.xfail(reason="Cheap first records of a backlog delay a checkpoint", strict=True, raises=AssertionError)
def test_epochs_stay_short_after_a_low_first_cost_estimate():
    model = PipelineModel(EpochPacer(), depth=2, arrival_rate=0, record_cost_s=1e-4, backlog=1e9)
    model.run_for(1)
    model.record_cost_s = 5e-3
    assert max(latency_s for latency_s, _, _ in model.run_for(60)) <= TARGET_S


@pytest.mark.xfail(reason="A silent stall is detected late", strict=True, raises=AssertionError)
def test_job_recovers_soon_from_a_worker_that_receives_no_data():
    cluster = next(run_checked_job(parse_placement("a0", "b0 c0")))
    attempt = cluster.summary.attempt
    cluster.agents["b"].workers[0].make_progress = lambda: None
    cluster.scheduler.run_for(30)
    assert cluster.summary.attempt > attempt


@pytest.mark.xfail(reason="Balancing the coordinators restarts jobs", strict=True, raises=AssertionError)
def test_healthy_job_keeps_its_deployment_when_its_shard_moves():
    cluster = next(run_checked_job(parse_placement("a0", "b0 c0")))
    restored_epoch = cluster.agents["b"].workers[0].deploy.epoch
    cluster.start_coordinator()
    cluster.scheduler.run_for(10)
    assert cluster.agents["b"].workers[0].deploy.epoch == restored_epoch
