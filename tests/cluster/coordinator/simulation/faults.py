"""Random faults and two uncoordinated controllers.

To explore more seeds than the tests do: python -m tests.cluster.coordinator.simulation.faults FIRST_SEED COUNT
"""

import sys
from collections import Counter
from random import Random
from unittest import mock

from msgspec.structs import replace

from streamscale.checkpoint.layout import ShardObjects
from streamscale.cluster.coordinator.core import INTERNAL_ERROR
from streamscale.cluster.coordinator.rescaling import interim
from streamscale.cluster.coordinator.shifting import deferral
from streamscale.cluster.records import ProgramRef, get_bounds
from streamscale.graph.assignment import Slot
from tests.cluster.coordinator.simulation.cluster import NODE_IDS, SimulatedCluster

FAULT_DURATION_S = 40
MAX_PAUSE_S = 15


class RandomRun:
    def __init__(self, seed, cluster_type=SimulatedCluster):
        self.cluster = cluster_type(seed)
        self._scheduler = self.cluster.scheduler
        self._random = self._scheduler.random
        self._fault_interval_s = self._random.choice([1.5, 4, 10])

    def run(self):
        cluster, scheduler = self.cluster, self._scheduler
        scheduler.has_faults = True
        cluster.handle_transition = self._handle_transition
        for function in (self._run_controller, self._run_controller, self._inject_faults, self._supervise_coordinators):
            scheduler.call_later(self._random.random(), function)
        scheduler.run_for(FAULT_DURATION_S)
        scheduler.has_faults = False
        cluster.change_record(desired_state="running")
        scheduler.run_for(MAX_PAUSE_S + 2)
        errors = [message for message in cluster.log_messages if message.startswith(INTERNAL_ERROR)]
        assert not errors, errors[0]
        cluster.verify_promises()

    def _supervise_coordinators(self):
        if not self.cluster.list_coordinators():
            self.cluster.start_coordinator()
        self._scheduler.call_later(0.5, self._supervise_coordinators)

    def _handle_transition(self, _coordinator):
        """Concentrate faults on the steps right after a change of the job's state or of a rescale's phase."""
        if self._scheduler.draw_fault(0.15 / self._fault_interval_s):
            self._scheduler.call_later(self._random.choice([0, self._random.uniform(0, 0.3)]), self._inject_fault)

    def _inject_faults(self):
        if self._scheduler.has_faults:
            self._inject_fault()
            self._scheduler.call_later(self._random.expovariate(1 / self._fault_interval_s), self._inject_faults)

    def _inject_fault(self):
        cluster, generator = self.cluster, self._random
        agent, coordinators = cluster.agents[generator.choice(NODE_IDS)], cluster.list_coordinators()
        duration_s = generator.uniform(0, MAX_PAUSE_S)
        match generator.randrange(8):
            case 0 if coordinators:
                generator.choice(coordinators).is_alive = False
                cluster.start_coordinator()
            case 1 if coordinators:
                generator.choice(coordinators).pause(duration_s)
                cluster.start_coordinator()
            case 2:
                cluster.start_coordinator()
            case 3:
                agent.crash()
                self._scheduler.call_later(duration_s / 3, cluster.restart_agent, agent.node_id)
            case 4:
                agent.pause(duration_s / 2)
            case 5:
                for link in agent.links.values():
                    link.close()
            case 6 if agent.workers and agent.is_alive:
                agent.kill_worker(generator.choice(list(agent.workers)))
            case 7:
                cluster.data.nodes_without_sink.add(agent.node_id)
                self._scheduler.call_later(duration_s, cluster.data.nodes_without_sink.discard, agent.node_id)

    def _run_controller(self):
        """Decide on a summary that may be a fenced coordinator's. The write can apply much later."""
        cluster, scheduler, record = self.cluster, self._scheduler, self.cluster.record
        if scheduler.draw_fault(0.5 if record.desired_state == "cancelled" else 0.02):
            record = replace(record, desired_state="running" if record.desired_state == "cancelled" else "cancelled")
        elif scheduler.draw_fault(0.02):
            record = replace(record, program=ProgramRef(f"programs/{cluster.revision}"))
        elif not record.rescale and (scheduler.has_faults or (cluster.summary and not cluster.summary.placement)):
            record = replace(record, rescale=self._draw_request())
        if record is not cluster.record:
            delay_s = self._random.uniform(0, 5) if scheduler.draw_fault(0.2) else 0.01
            scheduler.call_later(delay_s, cluster.compare_and_swap, cluster.revision, record)
        scheduler.call_later(self._random.uniform(0.1, 4), self._run_controller)

    def _draw_request(self):
        generator = self._random
        new_bounds = {}
        if self._scheduler.draw_fault(0.25):
            new_bounds["count"] = tuple(sorted(generator.choices(range(1, 5), k=2)))
        slots = [Slot(node_id, index) for node_id in NODE_IDS for index in range(2)]
        placement = {
            group: tuple(generator.choices(slots, k=generator.randint(*bounds) + self._scheduler.draw_fault(0.05)))
            for group, bounds in (get_bounds(self.cluster.record.graph) | new_bounds).items()
            if group != "publish"
        }
        if self.cluster.summary and self._scheduler.draw_fault(0.15):
            placement = self.cluster.summary.placement
        mode = generator.choice(["live", "live", "live", "restart"])
        return self.cluster.build_request(placement, new_bounds=new_bounds, mode=mode)


def run_random_faults(seed, has_shifts=False, run_type=RandomRun):
    """Raise AssertionError if a promise is broken. Return the commits of the run."""
    # Frequent snapshots make a paused coordinator write entries that were truncated.
    with (
        mock.patch.object(ShardObjects, "snapshot_interval", 3),
        mock.patch.object(interim, "MIN_NODE_BYTES", 0 if has_shifts else interim.MIN_NODE_BYTES),
        # The job is too shallow for the usual lead.
        mock.patch.object(deferral, "_LEAD_EPOCH_COUNT", [3, 1, 1][seed % 3]),
    ):
        run = run_type(seed)
        if has_shifts:
            run.cluster.data.get_work_s = lambda slot, epoch: Random(f"{slot} {epoch // 8}").choice([0.02, 0.05, 0.5])
        run.run()
    return run.cluster.commits


def count_rescales(commits):
    """Count rescales by (mode, outcome, last phase)."""
    records = {commit.rescale.rescale_id: commit.rescale for commit in commits if commit.rescale}.values()
    return Counter((record.mode, record.outcome, record.phases[-1][0] if record.phases else "") for record in records)


if __name__ == "__main__":
    totals = Counter()
    for seed in range(int(sys.argv[1]), int(sys.argv[1]) + int(sys.argv[2])):
        try:
            totals += count_rescales(run_random_faults(seed, has_shifts=seed % 2))
        except Exception as error:
            error.add_note(f"seed {seed}")
            raise
    print(*sorted(totals.items()), sep="\n")
