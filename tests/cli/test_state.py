"""`streamscale state` on a running cluster, with the cluster's token and with a team's."""

import json

import pytest

from streamscale.cli.main import main
from streamscale.cluster.team_api import TeamSettings
from tests.support.cluster import (
    OutputReader,
    rescale_and_wait,
    run_command,
    start_cluster,
    submit_file,
    wait_for_state,
)
from tests.support.waiting import wait_until

JOB = """
from dataclasses import dataclass
from datetime import date
import numpy as np
from streamscale import Job, MapState, get_context
from streamscale.connectors import JsonLinesSource

@dataclass
class Account:
    total: int
    opened: date

def add_amount(record, context):
    context.state = Account((context.state.total if context.state else 0) + record["amount"], date(2030, 1, 2))
    context.timer_ms = 4_000_000_000_000
    yield record

def store_amount(record, context):
    context.state[record["amount"]] = "x" * 100

def count_batch(batch, state):
    state["count"] = state["count"] + state.record_counts

job = Job("accounts", key_groups=4)
source = JsonLinesSource(get_context().parameters["input"], key="user", time="time", time_format="ms")
events = job.source("events", source)
events.process("sum", add_amount, state=Account, on_timer=lambda context: None).sink("output")
events.process("amounts", store_amount, state=MapState[int, str])
events.process_batches("count", count_batch, state={"count": np.int64})
events.window("hours", size_s=3600, state=int, add=lambda total, _: total + 1, result=lambda _, total: total)
"""
HOUR_END_MS = 1_700_002_800_000


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    directory = tmp_path_factory.mktemp("state")
    (directory / "input").mkdir()
    (directory / "job.py").write_text(JOB)
    with start_cluster(directory) as cluster:
        client = cluster.create_client()
        client.set_team_settings("ads", TeamSettings())
        assert not main(["token", "create", "ads", str(directory / "ads"), f"--directory={cluster.directory.root}"])
        parameters = {"input": str(directory / "input")}
        submit_file(client, directory / "job.py", parameters, "ads.accounts", settings_patch={"paused": True})
        output = OutputReader(client, "ads.accounts", "output")

        def append_records(amounts, time_ms):
            count = len(output.read_records()) + 3 * len(amounts)
            with (directory / "input/0.jsonl").open("a") as file:
                for user in ("ann", 7, "7"):
                    file.writelines(
                        json.dumps({"user": user, "amount": each, "time": time_ms}) + "\n" for each in amounts
                    )
            wait_until(lambda: len(output.read_records()) == count)

        append_records(range(500), HOUR_END_MS - 1)
        rescale_and_wait(client, "ads.accounts", {"sum": 2, "amounts": 2})
        append_records([1000], HOUR_END_MS)
        yield cluster


@pytest.fixture(params=["cluster", "team"])
def read_state(request, cluster, capfd):
    options = [f"--directory={cluster.directory.root}"]
    options += [f"--credentials={cluster.directory.root.parent / 'ads'}"] * (request.param == "team")

    def read_state(operator, key):
        capfd.readouterr()
        status, captured = main(["state", "ads.accounts", operator, f"--key={key}", *options]), capfd.readouterr()
        entries = [json.loads(line) for line in captured.out.splitlines()]
        assert all(entry.pop("epoch") > 0 for entry in entries)
        return captured.err if status else entries

    return read_state


def test_each_kind_of_state_is_decoded(read_state):
    account = {"total": sum(range(500)) + 1000, "opened": "2030-01-02"}
    assert read_state("sum", "ann") == [{"key": "ann", "state": account, "timers_ms": [4_000_000_000_000]}]
    assert read_state("amounts", "ann") == [
        {"key": "ann", "state": {str(key): "x" * 100 for key in [*range(500), 1000]}}
    ]
    assert read_state("count", 7) == [{"key": key, "state": {"count": 501}} for key in (7, "7")]
    windows = [(entry["window_end_ms"], entry["state"]) for entry in read_state("hours", "ann")]
    assert windows == [(HOUR_END_MS, 500), (HOUR_END_MS + 3_600_000, 1)]


def test_absent_key_and_stateless_operator_are_errors(read_state):
    for operator in ("sum", "hours"):
        assert f"key 'bob' has no state in operator '{operator}'" in read_state(operator, "bob")
    assert "stateful ones: sum, amounts, count, hours" in read_state("events", "ann")


def test_relative_directories_are_those_of_the_command_and_not_of_the_job(cluster):
    def run_state(credentials):
        arguments = ("ads.accounts", "count", "--key=ann", "--directory=cluster", f"--credentials={credentials}")
        return run_command("state", *arguments, cwd=cluster.directory.root.parent)

    assert '"count":501' in run_state("ads").stdout
    assert (result := run_state("mistyped")).returncode == 2 and "mistyped" in result.stderr


def test_state_of_a_cancelled_job_can_be_read(cluster, read_state):
    cluster.create_client().cancel_job("ads.accounts")
    wait_for_state(cluster.create_client(), "ads.accounts", "cancelled")
    assert read_state("count", "ann") == [{"key": "ann", "state": {"count": 501}}]
