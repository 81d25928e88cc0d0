"""`submit` and each worker run the job file separately, and must get the same job."""

from contextlib import closing

import pytest

from tests.support.black_box import Cluster

ROTATED_JOB = """
def count_event(event, context):
    context.state = (context.state or 0) + 1
    yield {"region": event["region"], "count": context.state}

shift = os.getpid() % 7
REGIONS = ["de", "fr", "us", "jp", "br", "uk", "it"]
events = job.source("events", JsonLinesSource("input", key="user"))
for region in REGIONS[shift:] + REGIONS[:shift]:
    selected = events.filter(f"only-{region}", lambda event, region=region: event["region"] == region)
    selected.process(f"count-{region}", count_event, state=int).sink(f"out-{region}")
"""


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


def test_operators_get_their_own_records_if_each_load_defines_them_in_another_order(cluster):
    regions = ["de", "fr", "us"]
    cluster.submit_job(ROTATED_JOB, "--policy", "static", "--bounds", "count-de=4:4")
    cluster.append_records({"region": region, "user": user} for region in regions for user in range(40))
    for region in regions:
        cluster.wait_for_output(40, "--sink", f"out-{region}", timeout_s=90)
        assert cluster.read_output("--sink", f"out-{region}") == [{"region": region, "count": 1}] * 40


def test_job_fails_if_workers_lack_a_connector_that_was_submitted(cluster):
    cluster.environment["OUTPUT"] = "published"
    cluster.submit_job("""
        directory = os.environ.get("OUTPUT")
        job.source("events", JsonLinesSource("input")).sink("out", directory and JsonLinesSink(directory))
    """)
    assert cluster.wait_until(lambda: cluster.has_failure("was a sink operator with a connector"), 90)


ORDER_JOB = """
NAMES = {names}
list_names = lambda: NAMES
events = job.source("events", JsonLinesSource("input"))
events.key_by(lambda event: list(list_names())[event["index"]]).process("count", lambda *_: [{result}], state=int)
"""


def test_order_of_a_set_is_no_key_change_but_that_of_a_dictionary_is(cluster):
    names = "dict.fromkeys(set('abcdefghijkl'))"
    for result in (1, 2):
        cluster.submit_job(ORDER_JOB.format(names=names, result=result))
    refusal = cluster.submit_job(ORDER_JOB.format(names=f"dict.fromkeys(reversed({names}))", result=2), check=False)
    assert refusal.returncode == 2
    assert "'count' may depend on a dictionary whose order has changed" in refusal.stderr
