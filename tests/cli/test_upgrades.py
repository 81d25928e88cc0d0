"""The commands that deploy, configure, inspect and delete a job, on a running cluster."""

import json
import re
from datetime import UTC, datetime
from pathlib import Path
from urllib.request import Request, urlopen

import pytest

from streamscale.cli.main import main
from tests.support.cluster import start_cluster
from tests.support.waiting import wait_until

JOB = """
from dataclasses import dataclass
from pathlib import Path
from streamscale import Job, get_context
from streamscale.connectors import JsonLinesSource
from pricing import FACTOR

job = Job(Path("name.txt").read_text())
currency = get_context().parameters["currency"]

@dataclass
class Account:
    total: int = 0

def add_amount(record, context):
    context.state = Account((context.state or Account()).total + FACTOR * record["amount"])
    print("added", record["amount"])
    yield f"{context.state.total}{currency}"

events = job.source("events", JsonLinesSource("input"))
events.process("sum", add_amount, state=Account).sink("output")
"""


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with start_cluster(tmp_path_factory.mktemp("upgrades"), min_nodes=1) as cluster:
        yield cluster


class Project:
    """A job in the current directory."""

    def __init__(self, name, capsys):
        self.name, self._capsys = name, capsys
        Path("input").mkdir()
        Path("name.txt").write_text(name)

    def run_main(self, *arguments, expected_status=0):
        status, captured = main(arguments), self._capsys.readouterr()
        assert status == expected_status, captured.err
        return captured.err if status else captured.out

    def run_command(self, command, *options, expected_status=0):
        return self.run_main(command, self.name, *options, expected_status=expected_status)

    def submit_job(self, *options, code=JOB, factor=1, expected_status=0):
        Path("job.py").write_text(code)
        Path("pricing.py").write_text(f"FACTOR = {factor}")
        return self.run_main(
            "submit", "job.py", "--checkpoint-interval-s=0.1", *options, expected_status=expected_status
        )

    def wait_for_savepoint(self):
        """The previous version has then stopped."""
        wait_until(lambda: json.loads(self.run_command("versions", "--json"))[-2]["savepoint"], interval_s=0.2)

    def append_amount(self, amount):
        with Path("input/0.jsonl").open("a") as file:
            file.write(json.dumps({"amount": amount}) + "\n")

    def assert_output(self, expected, sink="output"):
        def read_records():
            return [json.loads(line) for line in self.run_command("read", "--sink", sink).split()]

        wait_until(lambda: len(read_records()) >= len(expected.split()), interval_s=0.2)
        assert read_records() == expected.split()


@pytest.fixture
def project(cluster, tmp_path, monkeypatch, capsys):
    """A job that has committed its first record."""
    monkeypatch.setenv("STREAMSCALE_DIRECTORY", str(cluster.directory.root))
    monkeypatch.chdir(tmp_path)
    project = Project(tmp_path.name, capsys)
    project.append_amount(1)
    assert "Shipped with it: pricing.py, name.txt." in project.submit_job("-p", "currency=eur")
    project.assert_output("1eur")
    return project


def test_rollback_restores_the_code_and_then_the_state(project):
    assert "has no earlier version" in project.run_command("rollback", expected_status=2)
    code = JOB + 'events.process("added", add_amount, state=Account).sink("other")'
    assert "Parameters kept from the previous version: currency." in project.submit_job(code=code, factor=100)
    project.wait_for_savepoint()
    project.append_amount(2)
    project.assert_output("1eur 201eur")
    assert "--drop-state added" in project.submit_job(expected_status=2)

    assert "Operators removed: added, other." in project.run_command("rollback")
    project.wait_for_savepoint()
    project.append_amount(3)
    project.assert_output("1eur 201eur 204eur")
    assert "already a rollback" in project.run_command("rollback", expected_status=2)

    for options in (["--dry-run"], []):
        assert "\n  output: 2 records\n" in project.run_command("rollback", "--state", *options)
    project.assert_output("1eur 201eur 204eur 3eur 6eur")
    assert "restored the code, state and offsets of version 1, as version 4" in project.run_command("history")


def test_state_rollback_is_refused_once_the_input_is_gone(project):
    project.submit_job(factor=100)
    project.wait_for_savepoint()
    project.append_amount(2)
    project.assert_output("1eur 201eur")
    Path("input/0.jsonl").unlink()
    assert "0.jsonl" in project.run_command("rollback", "--state", expected_status=2)
    assert len(json.loads(project.run_command("versions", "--json"))) == 2


def test_renamed_state_field_is_dropped_only_on_request(project):
    code = JOB.replace("total", "balance")
    assert "--drop-state sum.total" in project.submit_job(code=code, expected_status=2)
    for _ in range(2):
        project.submit_job("--drop-state=sum.total", "-p", "currency=usd", code=code)
    project.wait_for_savepoint()
    project.append_amount(5)
    project.assert_output("1eur 5usd")
    assert [info["version"] for info in json.loads(project.run_command("versions", "--json"))] == [1, 2]
    assert "--drop-state sum.balance" in project.run_command("rollback", expected_status=2)
    assert "KeyError: 'currency'" in project.submit_job("--unset-parameter=currency", expected_status=2)


def test_logs_and_history_show_a_crash_and_the_recovery(project):
    wait_until(lambda: ": added 1\n" in project.run_command("logs"), interval_s=0.2)
    project.submit_job(code=JOB + 'events.process("added", lambda record, _: [record["absent"]], state=int)')
    project.wait_for_savepoint()
    project.append_amount(2)
    wait_until(lambda: 'record["absent"]' in project.run_command("logs"), interval_s=0.2)
    project.submit_job()  # The added operator has stored nothing, so it needs no --drop-state.
    project.assert_output("1eur 3eur")
    wait_until(lambda: " recovery " in project.run_command("history"), interval_s=0.2)
    [crash] = [entry for entry in json.loads(project.run_command("history", "--json")) if entry["action"] == "crash"]
    assert "KeyError: 'absent'" in crash["reason"]


def test_deleted_job_leaves_nothing_to_its_successor(project, cluster):
    project.run_command("cancel")
    project.run_command("delete")
    assert "there is no job" in project.run_command("status", expected_status=2)
    wait_until(lambda: not list(Path(cluster.access.store_url).glob(f"*/{project.name}@*")))
    project.submit_job("-p", "currency=usd", factor=7)
    project.assert_output("7usd")


ADDED_BRANCH = """
def count_record(record, context):
    context.state = (context.state or 0) + 1
    yield str(context.state)

job.source("clicks", JsonLinesSource("input")).process("count", count_record, state=int).sink("counts")
"""


@pytest.mark.parametrize(
    ("options", "expected"),
    [(["--state"], "1 2"), (["--drop-state=count"], "1 1"), (["--drop-state=count", "--drop-state=clicks"], "1 1 2")],
)
def test_undone_rollback_restores_or_explicitly_drops_state(project, options, expected):
    project.submit_job(code=JOB + ADDED_BRANCH)
    project.assert_output("1", "counts")
    project.run_command("rollback")
    for dry_run in ([], ["--dry-run"]):
        assert "--drop-state count" in project.run_command("rollback", "--to=2", *dry_run, expected_status=2)
    renamed = JOB + ADDED_BRANCH.replace('"count"', '"renamed"')
    assert "source 'clicks' from its earlier offsets" in project.submit_job(code=renamed, expected_status=2)
    project.run_command("rollback", "--to=2", *options)
    project.append_amount(2)
    project.assert_output(expected, "counts")


def test_rollback_of_a_rename_does_not_silently_start_with_empty_state(project):
    project.submit_job("--drop-state=sum", code=JOB.replace('"sum"', '"renamed"'))
    project.wait_for_savepoint()
    assert "`rollback --to 1 --state` restores it" in project.run_command("rollback", expected_status=2)
    project.run_command("rollback", "--state")
    project.append_amount(2)
    project.assert_output("1eur 3eur")


def test_dropped_source_and_state_both_start_again(project):
    project.submit_job(code=JOB + ADDED_BRANCH)
    project.assert_output("1", "counts")
    project.submit_job("--drop-state=clicks", "--drop-state=count")
    project.wait_for_savepoint()
    project.append_amount(2)
    project.submit_job(code=JOB + ADDED_BRANCH)
    project.assert_output("1 1 2", "counts")
    project.assert_output("1eur 3eur")


def test_state_rollback_is_refused_if_a_later_partition_is_gone(project):
    project.submit_job(factor=100)
    project.wait_for_savepoint()
    Path("input/later.jsonl").write_text('{"amount": 2}\n')
    project.assert_output("1eur 200eur")  # Each file has its own default key.
    assert "Would restore" in project.run_command("rollback", "--state", "--dry-run")
    Path("input/later.jsonl").unlink()
    assert "later.jsonl" in project.run_command("rollback", "--state", expected_status=2)


def test_changed_key_keeps_or_drops_state_only_on_request(project):
    def build_code(key):
        return JOB.replace("events.process", f"events.key_by(lambda record: {key}).process")

    assert "the key of keyed operator 'sum' changed" in project.submit_job(code=build_code("7"), expected_status=2)
    for amount, option, key in ((2, "--drop-state", "7"), (3, "--drop-state", "7"), (4, "--keep-state", "int('7')")):
        project.submit_job(option, "sum", code=build_code(key))
        project.wait_for_savepoint()
        project.append_amount(amount)
    project.assert_output("1eur 2eur 5eur 9eur")
    project.run_command("rollback", "--drop-state=sum")
    project.append_amount(6)
    project.assert_output("1eur 2eur 5eur 9eur 6eur")


def test_state_size_is_shown_for_each_operator(project, cluster):
    wait_until(lambda: "State size: sum " in project.run_command("status"), interval_s=0.2)
    wait_until(lambda: re.search(r"^sum .* [1-9][\d.]* k?B ", project.run_command("explain"), re.M), interval_s=0.2)
    client = cluster.create_client()
    client.list_jobs()
    request = Request(f"{client.leader_url}/metrics", headers={"Authorization": f"Bearer {client.credentials.token}"})
    with urlopen(request) as response:
        assert re.search(rf'state_bytes{{job_name="{project.name}",operator="sum"}} [1-9]', response.read().decode())


def test_schedule_follows_daylight_saving_time(project, cluster):
    options = ("--schedule", "events", "1", "18:00", "22:00", "--time-zone")
    assert "IANA name" in project.run_command("configure", *options, "../Berlin", expected_status=2)
    assert "18:00 to 22:00 Europe/Berlin daily" in project.run_command("configure", *options, "Europe/Berlin")
    (schedule,) = cluster.create_client().get_job(project.name).settings.schedules
    for day, expected_hours in ((30, [17, 18, 19, 20]), (31, [16, 17, 18, 19])):
        times_s = [datetime(2030, 3, day, hour, tzinfo=UTC).timestamp() for hour in range(24)]
        assert [hour for hour, time_s in enumerate(times_s) if schedule.overlaps(time_s, time_s)] == expected_hours
