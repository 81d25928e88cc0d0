"""A coordinator's checkpoints expire savepoints only by a time that has lasted."""

import time
from unittest import mock

import pytest
from msgspec.structs import replace

from streamscale.checkpoint.manifest import Checkpoint, JobCommit, Manifest
from streamscale.checkpoint.shard_state import ShardState
from streamscale.cluster.coordinator.core import CoordinatorCore
from streamscale.cluster.coordinator.entry_builder import EntryBuilder
from streamscale.cluster.coordinator.service.clock import SteadyClock
from streamscale.cluster.coordinator.service.shard_runner import ShardEnvironment
from streamscale.cluster.logged_records import record_change
from streamscale.cluster.records import RestoreRequest
from tests.cluster.test_logged_records import NEW_RECORD

STEP_S = 8 * 86_400


class CoordinatorHost:
    def __init__(self):
        self.uptime_s, self.offset_s = 0.0, 1.8e9
        self.state, self.record = ShardState(), NEW_RECORD

    def start_coordinator(self):
        self.core, self.get_time_s = CoordinatorCore(0.0), SteadyClock().get_time_s
        environment = ShardEnvironment("coordinator", self.core, mock.Mock(), mock.Mock(), self.get_time_s, mock.Mock())
        clocks = self.get_time_s, environment.get_expiry_time_s
        self.builder = EntryBuilder(self.record.shard, self.state, self.core, *clocks)

    def write_entry(self):
        self.state.apply_entry(Manifest(self.state.sequence + 1, *self.builder.take_content()))

    def deploy_version(self, version, restore=None):
        self.record = record_change(replace(self.record, version=version, restore=restore))
        is_admitted = self.builder.admit_record(self.record)
        self.write_entry()
        return is_admitted

    def commit_checkpoints(self, duration_s):
        for _ in range(duration_s // 10):
            self.uptime_s += 10
            checkpoint = Checkpoint(epoch=self.get_job().epoch + 1, generation=1, cut_time_s=0.0, cuts=[])
            commit = JobCommit(self.record.name, 1, self.get_time_s(), checkpoint)
            self.core.instructions.commits[self.record.shard] = [commit]
            self.write_entry()

    def get_job(self):
        return self.state.get_job(self.record.name)


@pytest.fixture
def host(monkeypatch):
    host = CoordinatorHost()
    monkeypatch.setattr(time, "time", lambda: host.uptime_s + host.offset_s)
    monkeypatch.setattr(time, "clock_gettime", lambda _: host.uptime_s)
    host.start_coordinator()
    for version in (1, 2):
        assert host.deploy_version(version)
        host.commit_checkpoints(700)
    return host


@pytest.mark.parametrize("restarts", [False, True])
def test_savepoint_survives_a_clock_that_is_ahead_for_minutes(host, restarts):
    host.offset_s += STEP_S
    if restarts:
        host.start_coordinator()
    host.commit_checkpoints(300)
    host.offset_s -= STEP_S
    host.commit_checkpoints(1500)
    assert host.get_job().savepoints
    assert host.deploy_version(3, RestoreRequest("request", 1))


def test_savepoint_survives_a_clock_that_is_ahead_for_an_hour(host):
    host.offset_s += STEP_S
    host.commit_checkpoints(3600)
    assert host.get_job().savepoints


def test_savepoint_expires_with_elapsed_time(host):
    host.uptime_s += STEP_S
    host.commit_checkpoints(10)
    assert not host.get_job().savepoints


def test_savepoints_before_and_after_a_lasting_step_expire_at_their_real_ages(host):
    host.uptime_s += 3 * 86_400
    host.commit_checkpoints(10)
    host.offset_s += 100 * STEP_S
    assert host.deploy_version(3)
    counts = []
    for _ in range(7):
        host.uptime_s += 86_400
        host.commit_checkpoints(10)
        counts.append(len(host.get_job().savepoints))
    assert counts == [2, 2, 2, 1, 1, 1, 0]
