from contextlib import closing

import pytest

from tests.support.black_box import Cluster

JOB = """
from streamscale import Sink

class ChildSink(Sink):
    def publish(self, part):
        if not os.path.exists("parent-row"):
            open("rejected", "w").close()
            raise ValueError("the parent row is missing")

class ParentSink(Sink):
    def publish(self, part):
        open("parent-row", "w").close()

events = job.source("events", JsonLinesSource("input"))
events.filter("is-child", lambda record: record["table"] == "child").sink("children", ChildSink())
events.filter("is-parent", lambda record: record["table"] == "parent").sink("parents", ParentSink())
"""


@pytest.mark.xfail(reason="A row that precedes its parent stalls both sinks", strict=True, raises=AssertionError)
def test_parent_row_of_a_later_checkpoint_is_published(tmp_path):
    with closing(Cluster(tmp_path)) as cluster:
        cluster.start()
        cluster.submit_job(JOB)
        cluster.append_records([{"table": "child"}])
        if not cluster.wait_until((tmp_path / "rejected").exists, 90):
            raise TimeoutError("the child row was not passed to its sink")
        cluster.append_records([{"table": "parent"}])
        assert cluster.wait_until((tmp_path / "parent-row").exists, 8)
