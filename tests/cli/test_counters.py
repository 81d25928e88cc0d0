import re

import pytest

from streamscale import Counter
from streamscale.api import counters
from streamscale.errors import InvalidInputError
from tests.support.cluster import rescale_and_wait, start_cluster
from tests.support.fleets import FleetDirectory
from tests.support.reported_jobs import send_request
from tests.support.waiting import wait_until

COUNTING_FUNCTION = """
from streamscale import Counter

EVEN_EVENTS, UNUSED = Counter("even_events"), Counter("unused")

def count_even_events(batch):
    EVEN_EVENTS.increment((batch["event"] % 2 == 0).sum())
    return batch

job = Job("counter")
events = job.source("events", EventSource()).map_batches("inspect", count_even_events)
events.process_batches("count", count_batch, state={"count": np.int64}).sink("output")
"""


def test_counters_sum_over_workers_and_keep_rising_through_a_rescale_and_a_crash(tmp_path):
    with start_cluster(tmp_path) as cluster:
        fleet = FleetDirectory(cluster, tmp_path / "fleet")
        job = fleet.add_job("counter", paused=True)
        with (fleet.path / "counter.py").open("a") as file:
            file.write(COUNTING_FUNCTION)
        fleet.apply_fleet()

        def read_counters():
            text = send_request(f"{cluster.controller_urls[0]}/metrics", cluster.credentials.token)[1].decode()
            pairs = re.findall(r'^streamscale_job_counter_total{job_name="counter",counter="(\w+)"} (.+)', text, re.M)
            return {name: float(value) for name, value in pairs}

        def append_events(expected_total):
            job.log.append_events(2000)
            job.verify_output()
            wait_until(lambda: read_counters() == {"even_events": expected_total, "unused": 0}, interval_s=0.2)

        append_events(1000)
        rescale_and_wait(job.client, "counter", {"inspect": 3})
        append_events(2000)
        cluster.get_agents()[next(node.node_id for node in job.client.list_nodes() if node.jobs)].kill()
        wait_until(lambda: any(entry.action == "recovery" for entry in job.client.get_history("counter")))
        append_events(3000)


def test_invalid_names_and_amounts_are_refused(monkeypatch):
    monkeypatch.setattr(counters, "_totals", {})
    with pytest.raises(InvalidInputError, match="counter name"):
        Counter('a"} 1')
    for amount in (-1, float("nan"), float("inf")):
        with pytest.raises(ValueError, match="expected a finite number"):
            Counter("valid").increment(amount)
    with pytest.raises(InvalidInputError, match="limit of 50"):
        [Counter(f"user-{index}") for index in range(51)]
