"""Injects seeded faults into the processes of one deployment."""

import asyncio
import queue
import random
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress

from benchmarks.promise_check.backups import RESTORE_ACTIONS
from benchmarks.promise_check.recording import Fault
from streamscale.cluster.controller.subscriptions import follow_summaries
from streamscale.cluster.metadata.factory import open_metadata_store

PROCESS_ACTIONS = ("kill", "pause", "partition")
ONE_WAY_ACTIONS = ("partition-outgoing", "partition-incoming")
STORE_ACTIONS = ("partition-store", "partition-store-responses", "partition-metadata")
LINK_ACTIONS = ("partition-one-node", "partition-all-nodes")
# (role, weight, actions). "workers" are all workers of one node, without their agent.
FAULT_KINDS = [
    ("worker", 10, ("kill", "kill", "pause")),
    ("workers", 4, ("kill", "pause")),
    ("node", 18, (*PROCESS_ACTIONS, "wipe")),
    ("node", 22, (*ONE_WAY_ACTIONS, *STORE_ACTIONS, *LINK_ACTIONS, "partition-coordinators", "partition-postgres")),
    ("node", 21, ("slow", "full-disk", "corrupt-files")),
    ("node", 12, ("terminate", "stalled-disk", "flap")),
    ("coordinator", 4, ("terminate",)),
    *((role, 3, ("upgrade",)) for role in ("node", "coordinator", "controller")),
    ("zone", 4.5, ("pause", "kill", "terminate")),
    ("minio", 2, ("brownout",)),
    ("coordinator", 18, PROCESS_ACTIONS),
    ("coordinator", 16, (*ONE_WAY_ACTIONS, *STORE_ACTIONS, *LINK_ACTIONS, "slow")),
    ("controller", 9, PROCESS_ACTIONS),
    ("controller", 5, (*ONE_WAY_ACTIONS, *STORE_ACTIONS)),
    ("etcd-leader", 7, (*PROCESS_ACTIONS, "wipe")),
    ("etcd-cluster", 1.5, ("kill",)),
    ("minio", 6, ("kill", "pause", "full-disk")),
    ("postgres", 7, ("kill", "failover")),
    ("output", 3, ("full-disk",)),
    ("input", 5, ("rename", "copytruncate")),
    ("input", 3, ("costly-burst",)),
    ("everything", 1.5, ("kill", "wipe")),
]
# They directly follow a shift. "loan" is the path from a lender to its borrower. The "interim" ones request a scale-up
# first, and fall between its two switches.
LOAN_ACTIONS = (*PROCESS_ACTIONS, "wipe", "kill-workers", "kill-workers", "pause-workers", "full-disk", "corrupt-files")
SHIFT_FAULT_KINDS = [
    ("lender", 30, LOAN_ACTIONS),
    ("borrower", 25, LOAN_ACTIONS),
    ("loan", 12, ONE_WAY_ACTIONS),
    ("shift-coordinator", 18, PROCESS_ACTIONS),
    ("interim-lender", 7, ("kill", "kill-workers", "pause")),
    ("interim-borrower", 7, ("kill", "kill-workers", "pause")),
    ("interim-loan", 4, ONE_WAY_ACTIONS),
    ("interim-shift-coordinator", 5, ("kill", "pause")),
    ("controllers", 5, ("kill",)),
]
# (role, action). In "first+second", all processes of the first role are killed, and the action applies to the second.
ISOLATED_FAULT_KINDS = [
    *((role, action) for role, _, actions in FAULT_KINDS for action in dict.fromkeys(actions)),
    ("controllers", "kill"),
    ("controllers+node", "kill"),
    ("controllers+coordinator", "pause"),
    ("etcd-cluster+node", "partition"),
    ("etcd-cluster+coordinator", "kill"),
]
# Longer than the gap in output that a fault may cause, so the cluster must recover while the fault lasts.
ISOLATED_DURATION_S = 11
# In each cycle of this many overlapping faults, one is a backup and a later one is its restore.
BACKUP_CYCLE_LENGTH, BACKUP_INDEX, RESTORE_INDEX = 60, 20, 28
TIME_AFTER_BACKUP_S = 5
# Below and above the failure timeouts and the 4 s lease, and longer than a garbage collection interval.
DURATION_RANGES_S = ((0.1, 2), (0.1, 2), (2, 5), (2, 5), (5, 9))
LONG_DURATION_RANGE_S = (15, 40)
REPLACEABLE_ROLES = ("node", "coordinator", "controller")
RESCALE_PHASES = ("reserve", "prefetch", "switch", "commit")


class FaultInjector:
    def __init__(self, deployment, catalog, recording, seed):
        self._catalog = catalog
        self._seed = seed
        self._deployment = deployment
        self._cluster = deployment.cluster
        self._recording = recording
        self._schedule_random = random.Random(f"faults-{seed}")
        self._target_random = random.Random(f"targets-{seed}")
        self._active = {}  # target name -> the future of its undo
        self._undo_requested = threading.Event()
        self._phases = queue.SimpleQueue()

    def inject_isolated_fault(self, index):
        kinds = random.Random(0).sample(ISOLATED_FAULT_KINDS, len(ISOLATED_FAULT_KINDS))
        role, action = kinds[index % len(kinds)]
        if (target := self._choose_target(role, action)) is None:
            return  # No node has the kind of disk that the fault needs.
        fault = Fault(role, action, target.name, time.time(), 0.0, is_isolated=True)
        target.apply()
        self._recording.faults.append(fault)
        time.sleep(ISOLATED_DURATION_S)
        target.undo()
        fault.end_s = time.time()

    def inject_overlapping_faults(self, fault_count, interval_s):
        threading.Thread(target=asyncio.run, args=[self._follow_rescales()], daemon=True).start()
        generator, due_s = self._schedule_random, time.monotonic()
        with ThreadPoolExecutor(32) as executor:
            while len(self._recording.faults) < fault_count:
                role, action = self._choose_kind()
                gap_s = interval_s * generator.uniform(2 / 3, 4 / 3)
                is_long = role in REPLACEABLE_ROLES and generator.random() < 0.08
                duration_range_s = LONG_DURATION_RANGE_S if is_long else generator.choice(DURATION_RANGES_S)
                duration_s = generator.uniform(*duration_range_s)
                time.sleep(max(0, due_s - time.monotonic()))
                if phase := generator.choice((*RESCALE_PHASES, None)):
                    self._wait_for_phase(phase, due_s + gap_s)
                if role in ("everything", "zone"):
                    self._undo_faults()
                if target := self._choose_target(role, action):
                    fault = Fault(role, action, target.name, time.time(), 0.0)
                    target.apply()
                    self._recording.faults.append(fault)
                    self._active[target.name] = executor.submit(self._undo_fault, target, fault, duration_s)
                    due_s = max(due_s + gap_s, time.monotonic())  # no burst follows a slow restart
                    if action == "backup":  # so that jobs commit output for the restore to abandon
                        self._undo_faults()
                        time.sleep(TIME_AFTER_BACKUP_S)
                        due_s = time.monotonic()
            time.sleep(max(0, due_s - time.monotonic()))
            self._undo_faults()

    def _choose_kind(self):
        cycle, index = divmod(len(self._recording.faults), BACKUP_CYCLE_LENGTH)
        if index == BACKUP_INDEX:
            return "everything", "backup"
        if index == RESTORE_INDEX:
            return "everything", RESTORE_ACTIONS[(self._seed + cycle) % len(RESTORE_ACTIONS)]
        kinds = FAULT_KINDS + SHIFT_FAULT_KINDS
        [(role, _, actions)] = self._schedule_random.choices(kinds, [weight for _, weight, _ in kinds])
        return role, self._schedule_random.choice(actions)

    async def _follow_rescales(self):
        def record_phase(summary):
            if summary.rescale and summary.rescale.phases:
                self._phases.put(summary.rescale.phases[-1][0])

        metadata = open_metadata_store(self._deployment.etcd.direct_url, self._cluster.credentials)
        await follow_summaries(metadata, self._cluster.credentials, record_phase)

    def _wait_for_phase(self, phase, deadline_s):
        self._phases = queue.SimpleQueue()
        with suppress(queue.Empty):
            while self._phases.get(timeout=max(0, deadline_s - time.monotonic())) != phase:
                pass

    def _undo_fault(self, target, fault, duration_s):
        self._undo_requested.wait(duration_s)
        fault.end_s = time.time()
        target.undo()
        fault.undone_at_s = time.time()

    def _undo_faults(self):
        self._undo_requested.set()
        while self._active:
            self._active.popitem()[1].result()
        self._undo_requested.clear()

    def _choose_target(self, role, action):
        for name, future in list(self._active.items()):
            if future.done() or name in ("everything", "zone"):
                self._active.pop(name).result()
        if role == "etcd-leader" and "etcd" in self._active:  # there may be no leader to find
            return None
        if (role == "controller" and "controllers" in self._active) or (
            role == "controllers" and any(name.startswith("controller") for name in self._active)
        ):
            return None
        targets = [target for target in self._catalog.list_targets(role, action) if target.name not in self._active]
        return self._target_random.choice(targets) if targets else None
