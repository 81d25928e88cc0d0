import shutil

import pytest

from streamscale.cluster.team_api import JobOptions
from tests.support.cluster import CountingJob, start_cluster, wait_for_state
from tests.support.fleets import FleetDirectory
from tests.support.waiting import wait_until


@pytest.fixture
def fleet(tmp_path):
    with start_cluster(tmp_path, max_nodes=2) as cluster:
        yield FleetDirectory(cluster, tmp_path / "fleet")


def append_code(fleet, name, code):
    with (fleet.path / f"{name}.py").open("a") as file:
        file.write(f"\n{code}\n")


def test_file_is_authoritative_and_unchanged_jobs_are_not_touched(fleet, tmp_path):
    client, run_log = fleet.client, tmp_path / "runs.txt"
    fleet.teams = {"ads": {"slot_quota": 20}}
    join = fleet.add_job("ads.join", {"label": "first"}, freshness_target_s=9, output_retention_s=3600)
    fleet.add_job("ads.other")
    append_code(fleet, "ads.other", f"import sys\nif 'fleet_loading' in sys.argv[0]: open('{run_log}', 'a').write('x')")
    created = {"ads": "create", "ads.join": "create", "ads.other": "create"}
    assert fleet.apply_fleet("--dry-run") == created
    assert not client.list_jobs() and not client.list_teams()
    assert fleet.apply_fleet() == created
    join.log.append_events(2000)
    join.verify_output()

    fleet.path = shutil.move(fleet.path, tmp_path / "another-checkout")
    assert fleet.apply_fleet() == {}
    assert run_log.read_text() == "xx"

    client.update_settings("ads.other", {"paused": True})
    del fleet.tables["ads.join"]["freshness_target_s"], fleet.tables["ads.join"]["output_retention_s"]
    fleet.teams["ads"] = {}
    assert "configure job ads.other (paused: true -> false)" in fleet.run_apply("--dry-run").stdout
    assert fleet.apply_fleet() == dict.fromkeys(created, "configure")
    assert [each.options for each in client.list_declarations()] == [JobOptions()] * 2
    assert [client.get_job(name).version for name in fleet.jobs] == [1, 1]
    assert client.list_teams()[0].settings.slot_quota is None

    del fleet.tables["ads.join"]["parameters"]["label"]
    assert fleet.apply_fleet() == {"ads.join": "upgrade"}
    assert "label" not in client.get_submission("ads.join").program.parameters
    join.log.append_events(2000)
    join.verify_output()


def test_one_invalid_job_prevents_all_changes(fleet):
    fleet.teams = {"ads": {}}
    for name in ("ads.good", "ads.bad"):
        fleet.add_job(name)
    fleet.apply_fleet()
    fleet.teams["ads"]["slot_quota"] = 5
    fleet.tables["ads.good"]["freshness_target_s"] = 7
    declarations, table = fleet.client.list_declarations(), fleet.tables["ads.bad"]
    for file_name, code in {"raises.py": "1 / 0", "exits.py": "import os; os._exit(3)"}.items():
        (fleet.path / file_name).write_text(code)
    for keys, expected in [
        ({"bounds": {"absent": "1:2"}}, ": bounds name operator 'absent'"),
        ({"checkpoint_interval_s": 1e6}, ": checkpoint_interval_s is 1000000.0"),
        ({"parameters": table["parameters"] | {"key_groups": 32}}, ": "),
        ({"file": "absent.py"}, ".file: cannot read job file"),
        ({"file": "raises.py"}, ".file: raises.py, line 1: ZeroDivisionError"),
        ({"file": "exits.py"}, ".file: the process that ran the job file exited"),
    ]:
        fleet.tables["ads.bad"] = table | keys
        result = fleet.run_apply()
        assert result.returncode == 2 and f'fleet.toml: jobs."ads.bad"{expected}' in result.stderr
    fleet.tables["ads.bad"] = fleet.tables["adz.typo"] = table
    assert "there is no team 'adz'" in fleet.run_apply().stderr
    assert fleet.client.list_declarations() == declarations
    assert fleet.client.list_teams()[0].settings.slot_quota is None


def test_prune_cancels_only_within_the_files_teams_and_keeps_data(fleet):
    fleet.teams = {"ads": {}, "billing": {}}
    removed = fleet.add_job("ads.removed")
    fleet.add_job("billing.invoices")
    CountingJob(fleet.cluster, "ads-without-team").submit()
    fleet.apply_fleet()
    removed.log.append_events(2000)
    removed.verify_output()

    tables, fleet.tables, fleet.teams = fleet.tables, {}, {"ads": {}}
    assert fleet.apply_fleet() == {}
    assert fleet.apply_fleet("--prune") == {"ads.removed": "cancel"}
    wait_for_state(fleet.client, "ads.removed", "cancelled")
    assert fleet.apply_fleet("--prune") == {}

    fleet.tables = tables
    assert fleet.apply_fleet() == {"ads.removed": "resume"}
    assert fleet.client.get_job("ads.removed").version == 1
    removed.log.append_events(2000)
    removed.verify_output()


def test_drop_state_that_stays_in_the_file_drops_once(fleet):
    job = fleet.add_job("counter")

    def count_next_event():
        """Return the count of the last of 1,000 more events, which have one key each."""
        wait_until(lambda: not fleet.client.list_versions("counter")[-1].is_pending)
        job.log.append_events(1000)
        wait_until(lambda: len(job.output.read_records()) == job.log.count_events())
        return job.output.read_records()[-1]["count"]

    fleet.apply_fleet()
    assert count_next_event() == 1
    fleet.tables["counter"]["drop_state"] = ["count"]
    assert fleet.apply_fleet() == {"counter": "upgrade"}
    assert count_next_event() == 1
    assert fleet.apply_fleet() == {}
    append_code(fleet, "counter", "# changed")
    assert fleet.apply_fleet() == {"counter": "upgrade"}
    assert count_next_event() == 2


def test_finished_job_stays_finished(fleet):
    job = fleet.add_job("counter")
    job.log.append_events(1000)
    code = (fleet.path / "counter.py").read_text().replace("job = Job(", "EventSource.is_bounded = True\njob = Job(")
    (fleet.path / "counter.py").write_text(code)
    fleet.apply_fleet()
    wait_for_state(fleet.client, "counter", "finished")
    assert fleet.apply_fleet() == {}
    job.verify_output()


def test_job_that_reads_a_file_while_it_loads_is_upgraded_only_with_that_file(fleet):
    fleet.add_job("counter")
    append_code(fleet, "counter", "RATES = open('rates.txt').read()")
    for content, expected in [("1", {"counter": "create"}), ("1", {}), ("2", {"counter": "upgrade"})]:
        (fleet.path / "rates.txt").write_text(content)
        assert fleet.apply_fleet() == expected
