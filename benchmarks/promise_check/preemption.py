"""Preempts and resumes jobs repeatedly, with a fault at each stop and each restart, and checks all of their output.

python -m benchmarks.promise_check.preemption --output /tmp/preemption --cycles 10 --seed 1

Each team has a quota of one slot, and two jobs that need it. It does not need root.
"""

import argparse
import random
import time
from collections import Counter
from pathlib import Path

from benchmarks.promise_check.targets import create_worker_target, list_workers
from streamscale.cluster.config import NodeSize
from streamscale.scenario.bench.fault_operations import get_process_operations
from tests.support.cluster import start_cluster, wait_for_state
from tests.support.fleets import FleetDirectory
from tests.support.waiting import wait_until

TEAMS = ("first", "second", "third")
PARAMETERS, BOUNDS = {"cost_us": "1000"}, {"count": "2:2"}
EVENTS_PER_S = 600  # Two jobs of a lower load would share the slot once they are measured.
FAULT_DELAYS_S = (0, 0, 0.05, 0.2, 1)
FAULT_DURATION_RANGE_S = (0.1, 6)
# A job waits 15 s before it preempts another, and again after a controller's failover.
TIMEOUT_S = 90


def inject_fault(cluster, generator):
    """Apply and undo a random fault, and return its name."""
    time.sleep(generator.choice(FAULT_DELAYS_S))
    role = generator.choice(["workers", "node", "coordinator", "controller"])
    action = generator.choice(["kill", "pause", "wipe"] if role == "node" else ["kill", "pause"])
    agents = list(cluster.get_agents().values())
    if role == "workers":
        workers = [worker for agent in agents for worker in list_workers(agent)]
        _, apply_fault, undo_fault = create_worker_target(role, workers, action)
    else:
        leader = cluster.controllers[cluster.controller_urls.index(get_leader_url(cluster))]
        processes = {"node": agents, "coordinator": cluster.coordinators, "controller": [leader]}[role]
        apply_fault, undo_fault = get_process_operations(cluster, generator.choice(processes))[action]
    apply_fault()
    time.sleep(generator.uniform(*FAULT_DURATION_RANGE_S))
    undo_fault()
    return f"{role} {action}"


def get_leader_url(cluster):
    (client := cluster.create_client(timeout_s=TIMEOUT_S)).list_jobs()
    return client.leader_url


def check_preemptions(fleet, cycle_count, generator):
    """Return the counts of what the run exercised. Wrong output, or a job in the wrong state, raises AssertionError."""
    client, counts = fleet.client, Counter()
    fleet.teams = {team: {"slot_quota": 1} for team in TEAMS}
    low_jobs = [fleet.add_job(f"{team}.low", PARAMETERS, priority="low", bounds=BOUNDS) for team in TEAMS]
    fleet.apply_fleet()
    for job in low_jobs:
        wait_for_state(client, job.name)
    normal_jobs = [fleet.add_job(f"{team}.normal", PARAMETERS, bounds=BOUNDS) for team in TEAMS]
    fleet.apply_fleet()
    for job in fleet.jobs.values():
        job.log.set_rate(EVENTS_PER_S)

    def count_preemptions():
        return sum(entry.action == "preempt" for job in low_jobs for entry in client.get_history(job.name))

    def list_states(jobs):
        return [client.get_job(job.name).status.state for job in jobs]

    def wait_for_states(jobs, state):
        description = f"{[job.name for job in jobs]} to be {state}"
        wait_until(lambda: set(list_states(jobs)) == {state}, TIMEOUT_S, description)

    for cycle in range(cycle_count):
        for job in normal_jobs if cycle else ():
            job.submit(PARAMETERS)
        wait_until(lambda: count_preemptions() > counts["preemptions"], TIMEOUT_S, "a preemption")
        counts[inject_fault(fleet.cluster, generator)] += 1
        wait_for_states(normal_jobs, "running")
        for job in normal_jobs:
            if cycle == cycle_count - 1:
                job.verify_output()
            client.cancel_job(job.name)
        wait_until(lambda: set(list_states(low_jobs)) != {"pending"}, TIMEOUT_S, "a restart")
        counts[inject_fault(fleet.cluster, generator)] += 1
        wait_for_states(low_jobs, "running")
        counts["preemptions"] = count_preemptions()
    for job in low_jobs:
        job.verify_output()
    counts["records"] = sum(job.log.count_events() for job in fleet.jobs.values())
    return counts


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--output", type=Path, required=True)
    parser.add_argument("--cycles", type=int, default=10, help="each takes about 35 s")
    parser.add_argument("--seed", type=int, default=0)
    arguments = parser.parse_args()
    directory = arguments.output.resolve() / f"seed-{arguments.seed}"
    options = {"max_nodes": 3, "node_size": NodeSize(slot_count=2), "controller_count": 2, "coordinator_count": 2}
    with start_cluster(directory, **options) as cluster:
        fleet = FleetDirectory(cluster, directory / "fleet")
        counts = check_preemptions(fleet, arguments.cycles, random.Random(arguments.seed))
    print(f"seed {arguments.seed}: all output is right;", dict(sorted(counts.items())))


if __name__ == "__main__":
    main()
