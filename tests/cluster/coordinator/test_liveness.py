import pytest

from streamscale.cluster.coordinator.recovery import liveness
from streamscale.cluster.coordinator.recovery.liveness import SilenceDetector
from streamscale.cluster.coordinator.recovery.store_faults import StoreFaultDetector


class Driver:
    """Checks a detector in virtual time. Its nodes have been responsive for five minutes."""

    def __init__(self, node_ids="abc"):
        self.detector, self.now_s = SilenceDetector(0.0), 0.0
        for node_id in node_ids:
            self.detector.add_node(node_id, 0.0)
        self.run_checks(node_ids, 300)

    def run_checks(self, responsive_nodes, duration_s=60, reachable_nodes=""):
        """Return the time until the first check that finds silent nodes, and those nodes."""
        for tick in range(1, round(10 * duration_s) + 1):
            self.now_s += 0.1
            for node_id in responsive_nodes:
                self.detector.record_heartbeat(node_id, self.now_s)
            if silent_nodes := self.detector.find_silent_nodes(self.now_s):
                return pytest.approx(tick / 10, abs=0.15), "".join(silent_nodes)
            for node_id in set(self.detector.plan_probes()) & set(reachable_nodes):
                self.detector.record_probe_reply(node_id)
        return None


def test_silent_node_is_lost_after_a_second():
    assert Driver().run_checks("ab") == (1.0, "c")


def test_node_that_answers_a_probe_gets_the_longest_timeout_for_that_silence():
    driver = Driver()
    assert driver.run_checks("ab", reachable_nodes="c") == (liveness.MAX_SILENCE_TIMEOUT_S, "c")
    driver.run_checks("abc", 300)
    assert driver.run_checks("ab") == (1.0, "c")


def test_late_heartbeats_lengthen_the_timeout_of_their_node():
    driver = Driver("abcde")
    assert driver.run_checks("abcd", 0.7) is None
    driver.run_checks("abcde", 0.1)
    assert driver.run_checks("abc") == (1.0, "d")
    assert driver.run_checks("abcd") == (1.6, "e")


def test_own_stall_does_not_count_as_silence_and_lengthens_every_timeout():
    driver = Driver()
    driver.now_s += 60
    assert driver.detector.is_in_grace_period(driver.now_s)
    assert driver.run_checks("ab") == (liveness.MAX_SILENCE_TIMEOUT_S, "c")


@pytest.mark.parametrize(("responsive_nodes", "expected_nodes"), [("", "abc"), ("a", "bc")])
def test_silence_of_most_nodes_is_first_taken_for_own_isolation(responsive_nodes, expected_nodes):
    driver = Driver()
    assert driver.run_checks(responsive_nodes) == (liveness.ISOLATION_TIMEOUT_S, expected_nodes)
    assert driver.detector.is_in_grace_period(driver.now_s)


def test_nodes_may_return_one_by_one_after_an_isolation():
    driver = Driver()
    assert [driver.run_checks(*step) for step in [("", 6), ("ab", 2), ("abc", 5)]] == [None] * 3


def test_only_idle_nodes_are_polled_and_a_command_restores_the_short_timeout(monkeypatch):
    monkeypatch.setattr(liveness, "MIN_HEARTBEAT_NODE_COUNT", 1)
    driver = Driver("abcd")
    driver.detector.record_command("b", driver.now_s)
    assert driver.detector.plan_keepalives(driver.now_s) == {"a": False, "c": True, "d": True}
    assert driver.run_checks("ab", 3) is None
    driver.detector.record_command("d", driver.now_s)
    assert driver.run_checks("ab") == (1.0, "d")
    assert driver.run_checks("abd") == (4.0, "c")


@pytest.mark.parametrize(
    ("suspects", "writes", "expected_nodes"),
    [
        ("c", [(0.1, True)] * 7, {"c"}),
        ("bc", [(0.1, True)] * 50, set()),  # most nodes
        ("c", [(0.1, False)] * 50, set()),  # the store is down
        ("c", [(1.2, True)] * 4, set()),  # the store is slow
        ("c", [(5, False), *[(0.1, True)] * 40], set()),  # the store has just returned
        ("c", [(5, False), *[(0.1, True)] * 60], {"c"}),
    ],
)
def test_store_fault_is_confirmed_only_while_the_store_works_for_others(suspects, writes, expected_nodes):
    driver = Driver()
    detector = StoreFaultDetector(driver.detector, lambda: 3)
    for node_id in suspects:
        detector.record_status(node_id, "no route", driver.now_s)
    for duration_s, has_succeeded in writes:
        driver.run_checks("abc", duration_s)
        detector.record_write(has_succeeded, driver.now_s)
    assert detector.faults.keys() == expected_nodes
    detector.record_status("c", "", driver.now_s)
    assert not detector.faults


@pytest.mark.parametrize(
    ("suspect_sets", "jobs_commit", "expected_waits_s"),
    [
        (["a", "b", "c", "d"], True, [0.5] * 4),
        (["a", "b", "c", "d"], False, [0.5, 0.5, 1, 2]),
        (["abcd"], True, [2]),
    ],
)
def test_only_an_overloaded_store_delays_further_verdicts(suspect_sets, jobs_commit, expected_waits_s):
    driver = Driver("abcd")
    detector, waits_s = StoreFaultDetector(driver.detector, lambda: 50), []
    for suspects in suspect_sets:
        start_s = driver.now_s
        for node_id in suspects:
            detector.record_status(node_id, "timed out", start_s)
        while not detector.record_write(True, driver.now_s):
            driver.run_checks("abcd", 0.1)
        waits_s.append(driver.now_s - start_s)
        if jobs_commit:
            detector.reset_backoff()
    assert waits_s == pytest.approx(expected_waits_s, abs=0.2)
