"""A scale-up whose added subtasks first own nothing, on real processes."""

import os
import signal

from streamscale.checkpoint.reader import CommitReader
from streamscale.scenario.bench.wrapping import build_preload_environment, wrap_on_import
from streamscale.storage.factory import open_store
from tests.support.cluster import CountingJob, start_cluster, wait_for_state
from tests.support.waiting import wait_until


def is_interim_assignment(assignment):
    return len(set(assignment.get_owners("count").tolist())) < len(assignment.placement["count"])


def interrupt_scale_ups():
    """Runs in each process. The coordinator dies at the first prefetch that follows an interim assignment."""

    def wrap_rounds(initialize):
        def start_rounds(rounds, context, current, *arguments):
            if is_interim_assignment(current) and context.rescale.generation == current.generation:
                os.kill(os.getpid(), signal.SIGKILL)
            initialize(rounds, context, current, *arguments)

        return start_rounds

    wrap_on_import(
        {
            "streamscale.cluster.coordinator.rescaling.interim": {"MIN_SUBTASK_BYTES": lambda _: 0},
            "streamscale.cluster.coordinator.rescaling.prefetch": {"PrefetchRounds.__init__": wrap_rounds},
        }
    )


def test_controller_moves_the_state_of_an_interrupted_scale_up(tmp_path):
    environment = build_preload_environment(interrupt_scale_ups, os.getcwd())
    with start_cluster(tmp_path, environment=environment) as cluster:
        job = CountingJob(cluster)
        job.submit()
        job.client.update_settings(job.name, {"paused": True})
        wait_for_state(job.client, job.name)
        job.log.set_rate(500)
        location = job.client.get_output_location(job.name)
        reader, assignments = CommitReader(open_store(location.store_url), location.shard, job.name), []

        def has_moved_state():
            cluster.restart_exited_processes()
            assignments.extend(each.deployment.assignment for each in reader.read_commits() if each.deployment)
            return any(map(is_interim_assignment, assignments)) and not is_interim_assignment(assignments[-1])

        job.client.rescale_job(job.name, {"count": 3})
        wait_until(has_moved_state, timeout_s=120)
        assert set(assignments[-1].get_owners("count").tolist()) == {0, 1, 2}
        assert [each.action for each in job.client.get_history(job.name)].count("migrate") == 1
        job.verify_output()
