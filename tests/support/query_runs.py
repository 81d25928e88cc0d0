"""Runs the jobs of examples/queries on real processes, through a rescale and a crash."""

from collections import defaultdict
from contextlib import suppress
from functools import partial

import psutil

from streamscale.autoscaler.settings import JobSettings
from streamscale.checkpoint.reader import CommitReader
from streamscale.storage.factory import open_store
from tests.support.cluster import OutputReader, rescale_and_wait, submit_file
from tests.support.queries import DIRECTORY, GENERATOR
from tests.support.waiting import wait_until

TIMEOUT_S = 240


def list_workers(cluster):
    """An agent's child is its fork server, whose children are the workers."""
    agents = [psutil.Process(pid) for each in cluster.get_agents().values() if (pid := each.get_pid())]
    return [worker for agent in agents for fork_server in agent.children() for worker in fork_server.children()]


def kill_workers(cluster):
    for worker in list_workers(cluster):
        with suppress(psutil.NoSuchProcess):  # A rescale's removed worker exits by itself.
            worker.kill()


def wait_until_finished(client, name):
    def is_finished():
        status = client.get_job(name).status
        assert status.state != "failing", status.reason
        return status.state == "finished"

    wait_until(is_finished, TIMEOUT_S, f"{name} to finish", interval_s=0.1)


def run_with_faults(cluster, directory, query_input, queries):
    """Return the output of each query. Each fault directly follows new input. The last version is bounded."""
    client, name = cluster.create_client(timeout_s=60), directory.name
    parameters = {"input": str(directory), "queries": ",".join(queries)}

    def submit_job(bounded):
        path = DIRECTORY / f"{query_input.job}.py"
        submit_file(client, path, parameters | {"bounded": bounded}, name, settings=JobSettings(paused=True))

    def is_mostly_read(topics, has_killed):
        """The last records can wait 10 s at a jump in time."""
        status, location = client.get_job(name).status, client.get_output_location(name)
        # Each kill of kill_workers can end another attempt, and the fourth makes the job back off.
        assert status.state != "failing" or (has_killed and "killed by signal 9" in status.reason), status.reason
        offsets = defaultdict(dict)
        for commit in CommitReader(open_store(location.store_url), location.shard, name).read_commits():
            for cut in commit.checkpoint.cuts if commit.checkpoint else ():
                for source, by_partition in cut.offsets.items():
                    offsets[source.removeprefix("q12-")] |= by_partition
        sizes = {topic: sum(path.stat().st_size for path in (directory / topic).iterdir()) for topic in topics}
        is_read = [sum(each.values()) >= 0.9 * sizes[topic] for topic, each in offsets.items()]
        return status.state == "running" and is_read and all(is_read)

    for index, topics in enumerate(query_input.split_by_time(4)):
        for topic, records in topics.items():
            GENERATOR["append_records"](directory / topic, records, 2)
        if index == 0:
            submit_job("no")
        elif index == 1:
            groups = client.get_job(name).graph.groups
            rescale_and_wait(client, name, dict.fromkeys(groups, 2))
        elif index == 2:
            kill_workers(cluster)
        if index < 3:
            wait_until(partial(is_mostly_read, topics, index == 2), TIMEOUT_S, f"{name} to read input", interval_s=0.2)
    submit_job("yes")
    wait_until_finished(client, name)
    assert client.get_job(name).status.dead_letter_count == 0
    return {query: OutputReader(client, name, query).read_records() for query in queries}
