"""`rollback --state` checks the input that a renamed source read after the savepoint."""

import subprocess
from pathlib import Path

import pytest

from tests.cli.test_upgrades import JOB, cluster, project  # noqa: F401

# ruff: noqa: F811


@pytest.mark.parametrize("is_renamed_back", [False, True])
def test_state_rollback_is_refused_if_a_renamed_source_read_a_file_that_is_gone(project, is_renamed_back):
    project.append_amount(1)
    project.assert_output("1eur 2eur")
    project.submit_job("--drop-state=events", code=JOB.replace('"events"', '"renamed"'))
    project.assert_output("1eur 2eur 3eur 4eur")
    Path("input/later.jsonl").write_text('{"amount": 7}\n')
    project.assert_output("1eur 2eur 3eur 4eur 7eur")
    assert "Would restore" in project.run_command("rollback", "--state", "--dry-run")
    Path("input/later.jsonl").unlink()
    if is_renamed_back:
        project.submit_job("--drop-state=renamed")
        project.wait_for_savepoint()
    assert "later.jsonl" in project.run_command("rollback", "--to=1", "--state", expected_status=2)


def test_state_rollback_needs_no_file_of_another_directory(project):
    Path("other").mkdir()
    Path("other/0.jsonl").write_text('{"amount": 7}\n')
    project.submit_job("--drop-state=events", code=JOB.replace('"events"', '"renamed"').replace('"input"', '"other"'))
    project.assert_output("1eur 8eur")
    assert "Would restore" in project.run_command("rollback", "--state", "--dry-run")


@pytest.mark.parametrize("command", ["mv 0.jsonl 0.jsonl.{0}", "gzip -c 0.jsonl > 0.jsonl.{0}.gz; : > 0.jsonl"])
def test_state_rollback_reads_later_rotated_files_again(project, command):
    project.submit_job(factor=100)
    project.wait_for_savepoint()
    for index, amount, expected in ((2, 2, "1eur 201eur"), (1, 3, "1eur 201eur 501eur")):
        subprocess.run(command.format(index), shell=True, cwd="input", check=True)
        project.append_amount(amount)
        project.assert_output(expected)
    project.run_command("rollback", "--state")
    project.assert_output("1eur 201eur 501eur 3eur 6eur")
