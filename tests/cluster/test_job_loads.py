"""`submit` and each worker run the job file separately, and must get the same job."""

from contextlib import closing

import pytest

from tests.support.black_box import Cluster


@pytest.fixture
def cluster(tmp_path):
    with closing(Cluster(tmp_path)) as cluster:
        cluster.environment.pop("PYTHONHASHSEED", None)
        cluster.start()
        yield cluster


def test_hash_of_a_string_is_the_same_after_a_restart(cluster):
    cluster.submit_job(
        'job.source("events", JsonLinesSource("input")).map("hash", lambda r: hash(r["id"])).sink("out")'
    )
    cluster.append_records([{"id": "ada"}])
    cluster.wait_for_output(1, timeout_s=90)
    cluster.stop()
    cluster.start()
    cluster.append_records([{"id": "ada"}])
    cluster.wait_for_output(2, timeout_s=90)
    first, second = cluster.read_output()
    assert first == second
