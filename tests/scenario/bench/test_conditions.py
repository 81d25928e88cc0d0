"""The conditions that bench imposes on a cluster: store latency and dedicated cores."""

import os
import subprocess
import time

import pytest

from streamscale.errors import InvalidInputError
from streamscale.scenario.bench.pinning import CorePinner
from streamscale.scenario.bench.store_latency import add_store_latency
from streamscale.scenario.format import ClusterTable
from streamscale.storage.factory import open_store


def test_requests_are_delayed_and_reach_the_server(s3_url):
    with add_store_latency(s3_url, 0.2, seed=0):
        store, start_s = open_store(s3_url), time.monotonic()
        for index in range(5):
            store.put(f"object-{index}", b"content")
        assert time.monotonic() - start_s > 0.5
    assert open_store(s3_url).get("object-4") == b"content"


def test_latency_needs_an_s3_store(tmp_path):
    with pytest.raises(InvalidInputError, match="needs --store s3://"), add_store_latency(str(tmp_path), 0.1, seed=0):
        pass


def test_node_is_confined_to_its_cores():
    with subprocess.Popen(["cat"], stdin=subprocess.PIPE) as process:
        CorePinner(ClusterTable(max_nodes=1, slots_per_node=1)).pin_nodes({process.pid: [process.pid]})
        assert os.sched_getaffinity(process.pid) == {max(os.sched_getaffinity(0))}


def test_cluster_with_more_slots_than_cores_is_refused():
    with pytest.raises(InvalidInputError, match="= 20000 cores"):
        CorePinner(ClusterTable(max_nodes=10_000))
