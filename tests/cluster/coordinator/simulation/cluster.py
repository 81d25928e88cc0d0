"""A simulated cluster with one job, and the checks of its promises."""

from collections import defaultdict

from msgspec.structs import replace

from streamscale.checkpoint.history import remove_segments
from streamscale.checkpoint.reader import CommitReader
from streamscale.cluster.records import JobRecord, ProgramRef, RescaleRequest, get_bounds
from streamscale.graph.assignment import Slot
from tests.cluster.coordinator.simulation.processes import JOB, SHARD, ModelAgent, SimulatedCoordinator
from tests.cluster.coordinator.simulation.runtime import MemoryStore, Scheduler
from tests.cluster.coordinator.simulation.worker import GRAPH, DataPlane, decode_output, get_key_group

NODE_IDS = "abcd"


def parse_placement(events, count):
    """Each argument lists slots, such as "a0 b1"."""
    groups = {"events": events, "count": count}
    return {group: tuple(Slot(name[0], int(name[1])) for name in text.split()) for group, text in groups.items()}


def run_checked_job(placement):
    """Yield a cluster whose job runs on placement, and then check all promises."""
    cluster = SimulatedCluster(seed=0)
    cluster.run_rescale(placement)
    cluster.scheduler.run_for(8)
    assert cluster.summary.state == "running"
    yield cluster
    cluster.verify_promises()


class SimulatedCluster:
    def __init__(self, seed):
        self.scheduler = Scheduler(seed)
        self.store = MemoryStore(self.scheduler)
        self.data = DataPlane()
        self.revision = 1
        self.records = {1: JobRecord(JOB, GRAPH, ProgramRef("programs/1"), SHARD)}
        self.summary = None
        self.log_messages = []
        self.acknowledged_commits = []
        self.commits = []  # as seen by a reader that follows the log
        self.handle_transition = lambda coordinator: None
        self.agents = {node_id: ModelAgent(self, node_id) for node_id in NODE_IDS}
        self._coordinators = []
        self._reader = CommitReader(self.store, SHARD)
        self._is_appending = True
        self.start_coordinator()
        self._append_events()
        self._follow_log()

    @property
    def record(self):
        return self.records[self.revision]

    def list_coordinators(self):
        return [coordinator for coordinator in self._coordinators if coordinator.is_alive]

    def start_coordinator(self):
        scheduler = self.scheduler
        coordinator = SimulatedCoordinator(self, f"writer-{len(self._coordinators)}")
        self._coordinators.append(coordinator)
        coordinator.watch_lag_s = scheduler.random.uniform(1, 6) if scheduler.draw_fault(0.3) else 0
        coordinator.update_record(max(1, self.revision - 4) if coordinator.watch_lag_s else self.revision)
        coordinator.schedule_step(coordinator.watch_lag_s, coordinator.update_record, self.revision)
        coordinator.schedule_step(scheduler.random.uniform(0, 1), coordinator.take_over)

    def restart_agent(self, node_id):
        self.agents[node_id].crash()
        self.agents[node_id] = ModelAgent(self, node_id)

    def compare_and_swap(self, revision, record):
        if revision == self.revision:
            self.revision += 1
            self.records[self.revision] = record
            for coordinator in self.list_coordinators():
                delay_s = coordinator.watch_lag_s + self.scheduler.draw_delay_s()
                coordinator.schedule_step(delay_s, coordinator.update_record, self.revision)

    def change_record(self, **changes):
        self.compare_and_swap(self.revision, replace(self.record, **changes))

    def build_request(self, placement, **fields):
        generation = self.summary.generation if self.summary else 0
        rescale_id = f"rescale-{self.scheduler.random.getrandbits(48)}"
        return replace(
            RescaleRequest(rescale_id, generation, get_bounds(self.record.graph), placement, {}, "live"), **fields
        )

    def run_until(self, condition, timeout_s=400):
        deadline_s = self.scheduler.now_s + timeout_s
        while not condition():
            assert self.scheduler.now_s < deadline_s, f"no progress: {self.summary}\n{self.log_messages[-5:]}"
            self.scheduler.run_for(0.01)

    def run_rescale(self, placement, **fields):
        """Request a rescale, and return its final RescaleRecord."""
        self.change_record(rescale=self.build_request(placement, **fields))
        self.run_until(lambda: self.record.rescale is None)
        return self.summary.last_rescale

    def get_workers(self):
        agents = [agent for agent in self.agents.values() if agent.is_alive]
        return {Slot(agent.node_id, index): worker for agent in agents for index, worker in agent.workers.items()}

    def verify_promises(self):
        """Stop the input, let the job finish it, and check the log, the external sink and the remaining workers."""
        self.run_until(lambda: self.summary.state == "running" and self.record.rescale is None)
        self._is_appending = False
        self.scheduler.run_for(8)
        self.commits += map(remove_segments, self._reader.read_commits())
        all_commits = CommitReader(self.store, SHARD).read_commits()
        assert self.commits == list(map(remove_segments, all_commits)), "two readers disagree"
        for commit in self.acknowledged_commits:
            assert remove_segments(commit) in self.commits, "an acknowledged commit is not in the log"
        checkpoints = {(commit.attempt, commit.checkpoint.epoch) for commit in self.commits if commit.checkpoint}
        assert self.data.announced_commits <= checkpoints, "an announced commit is not in the log"
        self._verify_output()
        self._verify_rescales()
        slots = {slot for slots in self.summary.placement.values() for slot in slots}
        assert self.get_workers().keys() == slots, "workers run outside the placement"

    def _verify_output(self):
        expected, committed = defaultdict(list), defaultdict(list)
        partitions, offsets = [], defaultdict(int)
        for checkpoint in (commit.checkpoint for commit in self.commits if commit.checkpoint):
            partitions += map(int, checkpoint.new_partitions.get("events", ()))
            for cut in checkpoint.cuts:
                for index, end in sorted(cut.offsets.get("events", {}).items()):
                    assert end > offsets[index], "wrong output: a cut moves backwards"
                    assert index < len(partitions), "wrong output: a cut of an unknown partition"
                    for event in ((partitions[index], offset) for offset in range(offsets[index], end)):
                        key_group = get_key_group(event)
                        expected[key_group].append((key_group, event, len(expected[key_group]) + 1))
                    offsets[index] = end
            for record in (record for output in checkpoint.outputs for record in decode_output(output)):
                committed[record[0]].append(record)
        assert committed == expected, "wrong output in the log"
        assert sum(offsets.values()) == sum(self.data.end_offsets), "some input is not committed"
        assert self.data.published == expected, "wrong output in the external sink"

    def _verify_rescales(self):
        requests = {record.rescale.rescale_id: record.rescale for record in self.records.values() if record.rescale}
        bounds, assignments, generation = get_bounds(GRAPH), {}, 0
        outcomes = {}
        for commit in self.commits:
            if rescale := commit.rescale:
                request, previous = requests[rescale.rescale_id], outcomes.pop(rescale.rescale_id, None)
                assert "in_flight" not in outcomes.values(), "two rescales are in flight"
                assert previous in (None, "in_flight", rescale.outcome), "a rescale has two outcomes"
                if previous is None and rescale.outcome != "refused":
                    assert request.expected_generation == generation, "a stale request was executed"
                if commit.deployment:
                    bounds = bounds | request.new_bounds
                outcomes[rescale.rescale_id] = rescale.outcome
            if commit.deployment:
                assignment = commit.deployment.assignment
                assert assignment.generation >= generation
                generation = assignment.generation
                assert assignments.setdefault(generation, assignment) == assignment, "a generation was reused"
                for group, parallelism in assignment.get_parallelism().items():
                    assert bounds[group][0] <= parallelism <= bounds[group][1], "a parallelism is out of bounds"
        assert outcomes.keys() == requests.keys() and "in_flight" not in outcomes.values()
        assert bounds == get_bounds(self.record.graph), "the record's bounds are not those of the log"

    def _append_events(self):
        if self._is_appending:
            generator, end_offsets = self.scheduler.random, self.data.end_offsets
            end_offsets[generator.randrange(len(end_offsets))] += generator.randrange(4)
            if len(end_offsets) < 5 and generator.random() < 0.02:
                end_offsets.append(0)
            self.scheduler.call_later(2.5 if generator.random() < 0.02 else 0.15, self._append_events)

    def _follow_log(self):
        self.commits += map(remove_segments, self._reader.read_commits())
        self.scheduler.call_later(self.scheduler.random.choice([0.3, 0.3, 12]), self._follow_log)
