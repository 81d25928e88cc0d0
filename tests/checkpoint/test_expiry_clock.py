"""A system clock that is ahead for a while expires no output, and one that was corrected still does."""

import time

import pytest

from streamscale.checkpoint.garbage import GarbageCollector
from streamscale.checkpoint.reader import CommitReader
from tests.checkpoint.logs import SHARD, commit_definition, commit_epochs, read_epochs
from tests.support.manifest_log import take_over_log

RETENTION_S = 86_400


class CollectorHost:
    def __init__(self, store):
        self.store, self.uptime_s, self.offset_s = store, 0.0, 100.0

    def start_collector(self):
        self.collector = GarbageCollector(self.store)

    def run_collector(self, duration_s):
        for _ in range(duration_s // 10):
            self.uptime_s += 10
            self.collector.collect_garbage()

    def has_all_output(self):
        return read_epochs(CommitReader(self.store, SHARD, "a"))[0] == 1


@pytest.fixture
def host(objects, monkeypatch):
    log = take_over_log(objects)
    commit_definition(log, "a", retention_s=RETENTION_S)
    commit_epochs(log, range(1, 25))
    host = CollectorHost(objects.store)
    monkeypatch.setattr(time, "time", lambda: host.uptime_s + host.offset_s)
    monkeypatch.setattr(time, "clock_gettime", lambda _: host.uptime_s)
    host.start_collector()
    host.run_collector(60)
    assert host.has_all_output()
    return host


@pytest.mark.parametrize("restarts", [False, True])
def test_clock_that_is_ahead_for_minutes_expires_nothing(host, restarts):
    for _ in range(3):
        host.offset_s += 8 * RETENTION_S
        if restarts:
            host.start_collector()
        host.run_collector(400)
        host.offset_s -= 8 * RETENTION_S
        host.run_collector(60)
    assert host.has_all_output()


def test_lasting_step_does_not_confirm_a_later_one(host):
    host.offset_s += 120
    host.run_collector(550)
    host.offset_s += 8 * RETENTION_S
    host.run_collector(400)
    assert host.has_all_output()


@pytest.mark.parametrize("restarts", [False, True])
def test_downtime_counts_after_it_is_confirmed(host, restarts):
    host.offset_s += 2 * RETENTION_S
    host.start_collector()
    for _ in range(8):
        if restarts:
            host.start_collector()
        host.run_collector(120)
    assert not host.has_all_output()


def test_elapsed_time_expires_output_at_once(host):
    host.uptime_s += RETENTION_S
    host.run_collector(20)
    assert not host.has_all_output()


def test_clock_that_is_ahead_for_a_quarter_of_an_hour_expires_nothing(host):
    host.offset_s += 8 * RETENTION_S
    host.run_collector(900)
    assert host.has_all_output()


@pytest.mark.parametrize("steps_s", [[8 * RETENTION_S], [RETENTION_S / 2, RETENTION_S], [RETENTION_S, -RETENTION_S]])
def test_output_expires_at_its_real_age_after_lasting_steps(host, steps_s):
    for step_s in steps_s:
        host.offset_s += step_s
        host.run_collector(900)
    host.uptime_s = RETENTION_S - 200
    host.run_collector(20)
    assert host.has_all_output()
    host.uptime_s += 200
    host.run_collector(20)
    assert not host.has_all_output()
