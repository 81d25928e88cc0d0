"""Seeded interleavings of a rolling upgrade, with the real join and gate, a model metadata store and virtual time."""

import asyncio
import contextvars
import itertools
import random
import selectors
from collections import Counter
from contextlib import suppress
from types import SimpleNamespace

import pytest

from streamscale.cluster import cluster_version
from streamscale.cluster.cluster_version import CLUSTER_VERSION_KEY, follow_cluster_version, join_cluster
from streamscale.cluster.controller import version_gate
from streamscale.cluster.controller.election import LeadershipLostError, Term
from streamscale.cluster.metadata.base import ABSENT_REVISION, Entry, MetadataUnavailableError
from streamscale.cluster.records import LEADER_KEY, CoordinatorRecord, encode_record
from streamscale.errors import InvalidInputError

OLD_VERSION, NEW_VERSION = 20, 21
ROLE_KEYS = [f"{prefix}/{name}" for prefix in ("nodes", "coordinators", "controller/standbys") for name in "ab"]
SETTLING_TIME_S = 4 * version_gate.CONFIRMATION_DELAY_S

current_build = contextvars.ContextVar("current_build")


class VirtualClock(selectors.SelectSelector):
    now_s = 0.0

    def select(self, timeout=None):
        self.now_s += timeout
        return []


class Build:
    """The versions module of one process."""

    def __init__(self, version):
        self.PROTOCOL_VERSION, self._cluster_version = version, OLD_VERSION

    def get_cluster_version(self):
        return self._cluster_version

    def raise_cluster_version(self, version):
        assert version <= self.PROTOCOL_VERSION, "a role writes formats that its build lacks"
        self._cluster_version = max(self._cluster_version, version)


class CurrentBuild:
    def __getattr__(self, name):
        return getattr(current_build.get(), name)


class ModelMetadata:
    """A request takes effect at a random time before its reply. One that fails may still take effect later."""

    def __init__(self, generator):
        self.entries, self.error_probability = {}, 0.01
        self._random, self._revisions = generator, itertools.count(1)

    def set_value(self, key, value):
        self.entries[key] = Entry(key, value, next(self._revisions))
        return self.entries[key].revision

    async def get(self, key):
        return await self._send_request(lambda: self.entries.get(key))

    async def list_entries(self, prefix):
        return await self._send_request(lambda: [each for key, each in self.entries.items() if key.startswith(prefix)])

    async def compare_and_swap(self, key, expected_revision, value, guards=None):
        def write_value():
            revisions = {name: entry.revision for name, entry in self.entries.items()}
            conditions = {**(guards or {}), key: expected_revision}.items()
            is_met = all(revisions.get(name, ABSENT_REVISION) == revision for name, revision in conditions)
            return self.set_value(key, value) if is_met else None

        return await self._send_request(write_value)

    async def watch(self, key):
        while True:
            entry = self.entries.get(key)
            yield
            while self.entries.get(key) is entry:
                await asyncio.sleep(self._random.uniform(0, 3))

    async def _send_request(self, function):
        if self._random.random() < self.error_probability:
            asyncio.get_running_loop().call_later(self._random.uniform(0, 20), function)
            raise MetadataUnavailableError("timeout")
        await asyncio.sleep(self._random.expovariate(10))
        result = function()
        await asyncio.sleep(self._random.expovariate(10))
        return result


class UpgradeRun:
    """Unless it has late faults, no role is downgraded, and none is unregistered for the confirmation delay."""

    def __init__(self, seed, has_late_faults):
        self.counts = Counter()
        self._random, self._has_late_faults = random.Random(seed), has_late_faults
        self._metadata = ModelMetadata(self._random)
        self._builds, self._tasks, self._gate_task = {}, {}, None

    async def run(self):
        for key in ROLE_KEYS:
            self._start_role(key, OLD_VERSION)
        await asyncio.sleep(5)
        old_keys = self._random.sample(ROLE_KEYS, len(ROLE_KEYS))
        while old_keys:
            await self._inject_fault()
            if self._random.random() < 0.3:
                await self._restart_role(old_keys.pop(), NEW_VERSION)
        for _ in range(8):
            await self._inject_fault()
        self._metadata.error_probability = 0
        await asyncio.sleep(30)
        self._verify_old_roles()
        for key in [key for key, build in self._builds.items() if build.PROTOCOL_VERSION == OLD_VERSION]:
            await self._restart_role(key, NEW_VERSION)
        self._elect_leader()
        await asyncio.sleep(SETTLING_TIME_S)
        self._metadata.set_value(CLUSTER_VERSION_KEY, b"%d" % OLD_VERSION)  # as a restored backup does
        await asyncio.sleep(30)
        assert int(self._metadata.entries[CLUSTER_VERSION_KEY].value) == NEW_VERSION
        assert {build.get_cluster_version() for build in self._builds.values()} == {NEW_VERSION}

    async def _inject_fault(self):
        key, max_duration_s = self._random.choice(ROLE_KEYS), 100 if self._has_late_faults else 30
        match self._random.randrange(4):
            case 0 if entry := self._metadata.entries.pop(key, None):  # Its lease has ended.
                await asyncio.sleep(self._random.uniform(0, max_duration_s))
                if not self._tasks[key].done():
                    self._metadata.set_value(key, entry.value)
            case 1:
                version = self._builds[key].PROTOCOL_VERSION
                await self._restart_role(key, OLD_VERSION if self._has_late_faults else version)
            case 2:
                self._elect_leader()
        await asyncio.sleep(self._random.uniform(15, 40))
        self._verify_old_roles()

    def _verify_old_roles(self):
        stored_version = int(self._metadata.entries[CLUSTER_VERSION_KEY].value)
        assert max(build.get_cluster_version() for build in self._builds.values()) <= stored_version
        for key, build in self._builds.items():
            if self._tasks[key].done():
                self._tasks[key].result()
                assert self._has_late_faults, "an old role had to exit"
                assert stored_version > build.PROTOCOL_VERSION, "a role exits without a cause"
                self.counts["exits"] += 1
            elif stored_version > build.PROTOCOL_VERSION and not self._metadata.error_probability:
                raise AssertionError("an old role runs beside new formats")

    def _start_role(self, key, version):
        self._builds[key] = Build(version)
        self._tasks[key] = self._start_task(key, self._run_role(key, version))

    def _start_task(self, key, coroutine):
        (context := contextvars.Context()).run(current_build.set, self._builds[key])
        return asyncio.create_task(coroutine, context=context)

    async def _run_role(self, key, version):
        with suppress(InvalidInputError):
            await join_cluster(self._metadata)
            self._metadata.set_value(key, encode_record(CoordinatorRecord("", "", version)))
            await follow_cluster_version(self._metadata)
        self._metadata.entries.pop(key, None)

    async def _restart_role(self, key, version):
        self._tasks[key].cancel()
        self._metadata.entries.pop(key, None)
        await asyncio.sleep(self._random.uniform(0, 20))
        self._start_role(key, version)
        await asyncio.sleep(15)
        self._elect_leader()

    def _elect_leader(self):
        """The previous leader's gate keeps running, as it would until it noticed."""
        key = self._random.choice(ROLE_KEYS[-2:])
        record = encode_record(CoordinatorRecord("", "", self._builds[key].PROTOCOL_VERSION))
        term = Term(self._metadata, SimpleNamespace(lost=asyncio.Event()), self._metadata.set_value(LEADER_KEY, record))
        self._gate_task = self._start_task(key, self._run_gate(term))

    async def _run_gate(self, term):
        with suppress(LeadershipLostError):
            await version_gate.VersionGate(term, is_held=False).run()


@pytest.fixture
def run_upgrade(monkeypatch):
    for module in (cluster_version, version_gate):
        monkeypatch.setattr(module, "versions", CurrentBuild())
    monkeypatch.setattr(version_gate, "time", SimpleNamespace(monotonic=lambda: asyncio.get_running_loop().time()))

    def create_loop():
        loop = asyncio.SelectorEventLoop(clock := VirtualClock())
        loop.time = lambda: clock.now_s
        return loop

    def run_seed(seed, has_late_faults):
        with asyncio.Runner(loop_factory=create_loop) as runner:
            runner.run((run := UpgradeRun(seed, has_late_faults)).run())
        return run.counts

    return run_seed


def test_no_old_role_has_to_exit_and_all_end_at_the_new_version(run_upgrade):
    for seed in range(20):
        run_upgrade(seed, has_late_faults=False)


def test_old_role_that_returns_too_late_exits(run_upgrade):
    assert sum([run_upgrade(seed, has_late_faults=True)["exits"] for seed in range(20)]) > 0


def test_gate_without_its_confirmation_delay_makes_an_old_role_exit(run_upgrade, monkeypatch):
    monkeypatch.setattr(version_gate, "CONFIRMATION_DELAY_S", 6.0)
    with pytest.raises(AssertionError, match="an old role had to exit"):
        for seed in range(50):
            run_upgrade(seed, has_late_faults=False)
