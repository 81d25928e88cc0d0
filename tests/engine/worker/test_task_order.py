import numpy as np

from streamscale import Job
from streamscale.graph.assignment import Assignment, Slot
from tests.support.workers import ListSource


def test_worker_reads_its_queued_epochs_before_it_processes_the_first(start_workers):
    calls = []

    def build_job():
        job = Job("job", key_groups=2)
        events = job.source("events", ListSource({"0": [(key, 0, 0) for key in range(60)]}))
        parsed = events.map("parse", lambda record: calls.append("parse") or record)
        parsed.process("count", lambda record, context: calls.append("count"), state=int).sink("output")
        return job

    harness = start_workers(build_job)
    slots = (Slot("node", 0), Slot("node", 1))
    owners = np.arange(2, dtype="<u2").tobytes()
    harness.deploy(Assignment(2, {"events": slots[:1], "count": slots}, {"events": bytes(4), "count": owners}))
    for _ in range(3):
        harness.start_epoch(record_limit=20)
    runtime, _ = harness.workers[slots[0]]
    for link in [link for link in harness.links if link[1] == "0"]:
        for message in harness.links.pop(link):
            runtime.handle_message(message)
    while "count" not in calls:
        runtime.run_next_task()
    assert calls.index("count") == 60
