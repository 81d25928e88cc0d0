"""A savepoint of a version without any checkpoint stands for the job's initial state."""

from tests.cli.test_upgrades import Project, cluster  # noqa: F401
from tests.support.waiting import wait_until

# ruff: noqa: F811

CODE = """
import numpy as np
from streamscale import Job
from streamscale.connectors import JsonLinesSource

def set_balances(state):
    state["balance"] = np.full(len(state.keys), 1000)

def add_amounts(batch, state):
    state["balance"] = balances = state["balance"] + state.record_counts
    return batch.with_records([str(each) for each in balances[state.key_indexes]])

job = Job("initial")
job.source("events", JsonLinesSource("input", key="amount")).process_batches(
    "balances", add_amounts, state={"balance": "int64"}, initial_keys=lambda: [np.arange(10)], initialize=set_balances
).sink("output")
"""


def test_initial_keys_are_loaded_once_after_such_a_savepoint_is_restored(cluster, tmp_path, monkeypatch, capsys):
    monkeypatch.setenv("STREAMSCALE_DIRECTORY", str(cluster.directory.root))
    monkeypatch.chdir(tmp_path)
    project = Project("initial", capsys)
    project.submit_job(code=CODE.replace('"input"', '"absent"'))
    wait_until(lambda: "failing" in project.run_command("status"), interval_s=0.2)
    project.submit_job(code=CODE)
    project.append_amount(1)
    project.assert_output("1001")
    project.run_command("rollback", "--state", "--skip-input-check")
    project.submit_job(code=CODE)
    project.assert_output("1001 1001")
    project.submit_job(code=CODE + "# version 5")
    project.wait_for_savepoint()
    project.append_amount(1)
    project.assert_output("1001 1001 1002")
