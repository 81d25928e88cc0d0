"""Two jobs in a row on a real cluster."""

import json
from collections import Counter, defaultdict

from tests.support.cluster import OutputReader, rescale_and_wait, start_cluster, submit_file, wait_for_state
from tests.support.waiting import wait_until

FIRST_JOB = """
from streamscale import Job, get_context
from streamscale.connectors import JsonLinesSource

def number_event(event, context):
    context.state = (context.state or 0) + 1
    yield {"key": context.key, "number": context.state}

job = Job("first")
options = {"key": "key", "time": "time_ms", "time_format": "ms", "max_delay_s": 0}
events = job.source("events", JsonLinesSource(get_context().parameters["input"], **options))
events.process("numbers", number_event, state=int).sink("numbered")
counts = events.window("counts", size_s=1, state=int, add=lambda count, _: count + 1, result=lambda _, count: count)
counts.sink("counted")
"""
SECOND_JOB = """
from streamscale import Job
from streamscale.connectors import JobSource

job = Job("second")
job.source("numbered", JobSource("first", sink="numbered")).sink("copied")
job.source("counted", JobSource("first", sink="counted")).window(
    "sums",
    size_s=10,
    state=int,
    add=lambda total, count: total + count,
    result=lambda window, total: [window.key, window.start_ms, total],
).sink("summed")
"""


def test_keys_times_and_the_watermark_carry_over_through_rescales_and_a_crash(tmp_path):
    def append_events():
        """They span 30 s, and the first of the next call closes their windows."""
        added = [
            {"key": f"key-{index % 37}", "time_ms": 10 * index} for index in range(len(events), len(events) + 3000)
        ]
        events.extend(added)
        with open(tmp_path / "input" / "events.jsonl", "a") as file:
            file.writelines(json.dumps(event) + "\n" for event in added)

    def wait_for_output():
        wait_until(lambda: len(copied.read_records()) >= len(events))

    def append_until_stored_in_blocks():
        """A worker learns of the reader in the background, so its first parts have no blocks."""
        append_events()
        wait_for_output()
        return [part for part in numbered.read_new_parts() if part.info.block_index]

    events = []
    (tmp_path / "input").mkdir()
    (tmp_path / "first.py").write_text(FIRST_JOB)
    (tmp_path / "second.py").write_text(SECOND_JOB)
    with start_cluster(tmp_path, min_nodes=3) as cluster:
        client = cluster.create_client()
        submit_file(client, tmp_path / "second.py", settings_patch={"paused": True})
        wait_until(lambda: "has no job 'first'" in client.get_job("second").status.reason)
        submit_file(client, tmp_path / "first.py", {"input": str(tmp_path / "input")}, settings_patch={"paused": True})
        copied, summed = (OutputReader(client, "second", sink) for sink in ("copied", "summed"))
        numbered = OutputReader(client, "first", "numbered")
        wait_until(append_until_stored_in_blocks)
        rescale_and_wait(client, "first", {"numbers": 3, "counts": 2})
        append_events()
        rescale_and_wait(client, "second", {"numbered": 3, "counted": 2})
        wait_for_output()
        list(numbered.read_new_parts())
        wait_until(append_until_stored_in_blocks)
        append_events()
        cluster.get_agents()[next(node.node_id for node in client.list_nodes() if "second" in node.jobs)].kill()
        append_events()
        wait_for_output()
        totals = Counter((event["key"], event["time_ms"] // 10_000 * 10_000) for event in events)
        open_start_ms = events[-1]["time_ms"] // 10_000 * 10_000
        expected = sorted(
            [key, start_ms, total] for (key, start_ms), total in totals.items() if start_ms < open_start_ms
        )
        wait_until(lambda: len(summed.read_records()) >= len(expected))
        wait_for_state(client, "second")
        assert sorted(summed.read_records()) == expected
        assert OutputReader(client, "second", "dead-letters").read_records() == []
    numbers = defaultdict(list)
    for record in copied.read_records():
        numbers[record["key"]].append(record["number"])
    assert numbers == {key: [*range(1, count + 1)] for key, count in Counter(each["key"] for each in events).items()}
