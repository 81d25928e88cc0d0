"""Shifts between real workers: one subtask is slow, and every output record is verified."""

import os
import signal

import pytest

from tests.support import counting_job
from tests.support.cluster import (
    COUNTING_JOB_FILE,
    EventLog,
    OutputReader,
    rescale_and_wait,
    start_cluster,
    submit_file,
    verify_counts,
    wait_for_state,
)
from tests.support.waiting import wait_until

RATE = 600
# Subtask 0 could handle only half of its records. The values are too large for their rows.
OPERATORS = """
import os

def count_record(record, key_context):
    subtask = context.subtask_indexes["count"][0]
    time.sleep(0.01 if subtask == 0 else 0.0003)
    key_context.state = [*(key_context.state or range(1000, 1100)), record["event"]]
    yield {**record, "count": len(key_context.state) - 100, "subtask": subtask, "pid": os.getpid(),
           "execution": [context.attempt, context.generation]}

job = Job("counter", key_groups=64)
job.source("events", EventSource()).process("count", count_record, state=list[int], min_parallelism=3).sink("output")
"""


# No lender can serve a value, so each loan must follow a download from the checkpoint store.
WITHOUT_SERVING = """
from streamscale.scenario.bench.wrapping import wrap_on_import

wrap_on_import({"streamscale.cluster.coordinator.shifting.planner": {"_MAX_SERVED_BYTES_PER_S": lambda _: 0.0}})
"""


def wait_for_loan(output):
    """Return a record of a key that moved away from subtask 0 without a rescale or a rollback, and its predecessor."""
    start_index = len(output.read_records())

    def find_loan():
        latest = {}
        for record in output.read_records()[start_index:]:
            previous = latest.get(key := record["event"] % counting_job.KEY_COUNT, record)
            if previous["execution"] == record["execution"] and previous["subtask"] == 0 != record["subtask"]:
                return previous, record
            latest[key] = record
        return None

    return wait_until(find_loan, timeout_s=120, description="a key of subtask 0 to move")


def wait_for_lender_record(output, min_attempt):
    def find_record():
        records = (each for each in output.read_records() if each["execution"][0] >= min_attempt)
        return next((each for each in records if each["subtask"] == 0), None)

    return wait_until(find_record, timeout_s=120, description="a record of subtask 0")


@pytest.mark.parametrize("preload", ["", WITHOUT_SERVING], ids=["served", "downloaded"])
def test_slow_subtask_lends_key_groups_through_crashes_a_rescale_and_without_a_controller(tmp_path, preload):
    (tmp_path / "sitecustomize.py").write_text(preload)
    job_file = tmp_path / "job.py"
    job_file.write_text(COUNTING_JOB_FILE.read_text().partition("\njob = ")[0] + OPERATORS)
    log = EventLog(tmp_path / "events.json")
    with start_cluster(tmp_path, max_nodes=4, environment={"PYTHONPATH": str(tmp_path)}) as cluster:
        client = cluster.create_client()
        name = submit_file(client, job_file, {"log": str(log.path)})
        client.update_settings(name, {"paused": True})
        wait_for_state(client, name)
        output = OutputReader(client, name, "output")
        log.append_events(counting_job.KEY_COUNT)
        wait_until(lambda: len(output.read_records()) == counting_job.KEY_COUNT)
        log.set_rate(RATE)

        lender_record, _ = wait_for_loan(output)
        assert any(tmp_path.rglob("warm-*")) == bool(preload)
        os.kill(lender_record["pid"], signal.SIGKILL)
        wait_until(lambda: output.read_records()[-1]["execution"] > lender_record["execution"])
        wait_for_loan(output)
        rescale_and_wait(client, name, {"count": 4})
        for controller in cluster.controllers:
            controller.kill()
        last_record = output.read_records()[-1]
        os.kill(last_record["pid"], signal.SIGKILL)
        # The loans may survive that, but not the loss of their lender.
        os.kill(wait_for_lender_record(output, last_record["execution"][0] + 1)["pid"], signal.SIGKILL)
        wait_for_loan(output)

        log.set_rate(0)
        wait_until(lambda: len(output.read_records()) >= log.count_events(), timeout_s=120)
        verify_counts(output.read_records(), log.count_events())
