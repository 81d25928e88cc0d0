"""On a real node with little memory, a rise of the output or the cost per record does not stop a job."""

import json
import textwrap

import pytest

from streamscale.cluster.config import NodeSize
from tests.support.cluster import OutputReader, start_cluster, submit_file
from tests.support.waiting import wait_until

JOB_HEADER = """
import numpy as np
from streamscale import Job, get_context
from streamscale.connectors import JsonLinesSource
job = Job("job")
events = job.source("events", JsonLinesSource(get_context().parameters["input"], key="n"))
"""
FAN_OUT = """
    copies = events.flat_map("expand", lambda event: ({**event, "index": index} for index in range(event["size"] * 2)))
    copies.filter("last", lambda copy: copy["index"] == 1999).map("number", lambda copy: copy["n"]).sink("output")
"""
LARGE_VALUES = """
    def store_document(event, context):
        context.state = "x" * (event["size"] * 200) or None
        return [event["n"]] if event["size"] else []
    events.process("documents", store_document, state=str, max_parallelism=1).sink("output")
"""
LARGE_OUTPUT = """
    large = events.filter("large", lambda event: event["size"])
    large.map("enlarge", lambda event: [{"index": index} for index in range(event["size"])] * 2).sink("documents")
    large.map("number", lambda event: event["n"]).sink("output")
"""
# A batch function cannot be interrupted, so the agent kills its worker.
BATCH_MEMORY = """
    import time
    def score_batch(batch):
        buffers = [np.ones(size * 100) for size in batch["size"][batch["size"] > 0][:600]]
        time.sleep(3600 if len(buffers) > 500 else 0)
        return batch.take(batch["size"] > 0)
    events.map_batches("score", score_batch).map("number", lambda event: event["n"]).sink("output")
"""


def append_events(path, numbers, size):
    """One write, so that one epoch finds all of them."""
    with path.open("a") as file:
        file.write("".join(json.dumps({"n": number, "size": size}) + "\n" for number in numbers))


@pytest.mark.parametrize(
    ("code", "interval_s", "expected_kill_count"),
    [(FAN_OUT, 1, 0), (LARGE_VALUES, 1, 0), (LARGE_OUTPUT, 4, 0), (BATCH_MEMORY, 1, 1)],
    ids=["fan-out", "large-values", "large-output", "batch-memory"],
)
def test_large_records_after_small_ones_complete(tmp_path, code, interval_s, expected_kill_count):
    path = tmp_path / "input" / "events.jsonl"
    path.parent.mkdir()
    marker = 'events.filter("marker", lambda event: event["n"] == -1).sink("markers")\n'
    (tmp_path / "job.py").write_text(JOB_HEADER + marker + textwrap.dedent(code))
    append_events(path, range(-30_000, 0), size=0)
    with start_cluster(tmp_path, node_size=NodeSize(memory_mb=450), max_nodes=1) as cluster:
        client = cluster.create_client(timeout_s=60)
        submit_file(client, tmp_path / "job.py", {"input": str(path.parent)}, checkpoint_interval_s=interval_s)
        wait_until(OutputReader(client, "job", "markers").read_records, description="the small records")
        append_events(path, range(1000), size=1000)
        output = OutputReader(client, "job", "output")
        wait_until(lambda: len(output.read_records()) >= 1000, description="the large records")
        assert sorted(output.read_records()) == list(range(1000))
        logs = [path.read_text() for path in cluster.directory.logs.glob("node*.log")]
        assert sum(log.count("exhausted the node's memory") for log in logs) == expected_kill_count
