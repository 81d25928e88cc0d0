import pytest

from streamscale.cluster.coordinator.worker_memory import WorkerMemory


def report_size(memory, size_bytes, times_s):
    for now_s in times_s:
        memory.add_measurement("node", size_bytes, now_s)
        memory.update_reservation({"node"}, now_s)


@pytest.mark.parametrize(("exit_age_s", "expiry_age_s"), [(0, 30), (100, 200)])
def test_size_at_an_exit_is_reserved_until_the_successor_has_outlived_its_predecessor(exit_age_s, expiry_age_s):
    memory = WorkerMemory()
    report_size(memory, 30, range(exit_age_s))
    memory.record_exit("node", 600, exit_age_s)
    memory.update_reservation({"node"}, exit_age_s)
    restart_s = exit_age_s + 40
    report_size(memory, 30, range(restart_s, restart_s + expiry_age_s))
    assert memory.reserved_bytes > 400
    report_size(memory, 30, [restart_s + expiry_age_s + 1])
    assert memory.reserved_bytes == 30


def test_peak_of_a_running_worker_decays_slowly():
    memory = WorkerMemory()
    report_size(memory, 600, [0])
    report_size(memory, 30, range(1, 300))
    assert memory.reserved_bytes > 400
