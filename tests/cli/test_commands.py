"""The commands that call the API, against a controller with one reported job."""

import json
from datetime import datetime

import msgspec
import pytest

from streamscale.autoscaler.settings import JobSettings
from streamscale.cli.main import main
from tests.support.cluster import start_cluster
from tests.support.reported_jobs import build_report, send_request
from tests.support.waiting import wait_until

ORDERS_JOB = """
from streamscale import Job
from streamscale.connectors import JsonLinesSource

job = Job("orders")
orders = job.source("orders", JsonLinesSource("orders", key="customer"))
orders.sink("all")
orders.map("amount", lambda order: order["amount"]).sink("amounts")
"""


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with start_cluster(tmp_path_factory.mktemp("commands"), coordinator_count=0) as cluster:
        yield cluster


@pytest.fixture
def run_main(cluster, capsys, monkeypatch):
    monkeypatch.setenv("STREAMSCALE_DIRECTORY", str(cluster.directory.root))
    cluster.create_client().report_external_job(build_report("job", "key \x1b[2J[bold]"))

    def run(command, expected_status=0):
        try:
            status = main(command.split() if isinstance(command, str) else command)
        except SystemExit as error:
            status = error.code
        captured = capsys.readouterr()
        assert status == expected_status, captured.err
        return captured.err if status else captured.out

    return run


@pytest.mark.parametrize(
    ("command", "expected"),
    [
        ("status", "job flink running on 1,200/s 5 1.5 s 3"),
        ("status job", r"job is running: key \x1b[2J[bold]"),
        ("explain job", r"count 1,200/s 667/s 90% 2 3 - hot key: key \x1b[2J[bold]"),
        ("history job", "2027-01-15 08:00:00 rescale committed count 1->2 0.25 s 3.0 s 4,000,000"),
        ("nodes", "NODE STATE"),
        ("configure job", "policy default"),
        ("rescale job count=3", "Requested the rescale"),
    ],
)
def test_command_prints_text_or_json(run_main, command, expected):
    assert expected in " ".join(run_main(command).split())
    assert isinstance(json.loads(run_main(f"{command} --json")), dict | list)


def test_reset_of_bounds_applies_before_the_bounds_of_the_same_command(run_main):
    run_main("configure job --bounds count=2:")
    settings = json.loads(run_main("configure job --json --reset bounds --bounds events=1:2"))
    assert list(settings["bounds"]) == ["events"]
    run_main("configure job --reset bounds")


def test_every_control_can_be_set_and_reset(run_main):
    run_main(
        "configure job --target-utilization 0.6 --freshness-target-s 9 --slot-quota 4 --bounds count=2: --advisory"
    )
    run_main("configure job --priority low")
    run_main("configure job --schedule events 5e4 23:00+02:00 1:00 --no-scale-down 2030-05-01T18:00 2030-05-02")
    assert [" ".join(line.split()) for line in run_main("pause job").splitlines()[1:]] == [
        "autoscaling paused",
        "policy default",
        "target-utilization 0.6",
        "freshness-target-s 9",
        "slot-quota 4",
        "priority low",
        "bounds count=2:",
        "schedule events 50,000/s, 21:00 to 01:00 UTC daily",
        "no-scale-down 2030-05-01 18:00:00 to 2030-05-02 00:00:00 UTC",
    ]
    assert "advisory" in run_main("resume job")
    names = ("target-utilization", "freshness-target-s", "slot-quota", "bounds", "schedule", "no-scale-down")
    assert (
        json.loads(run_main(f"configure job --json --no-advisory --reset priority --reset {' --reset '.join(names)}"))
        == {}
    )


@pytest.mark.parametrize(
    ("start", "end", "expected_periods"),
    [
        ("sat18:00", "22:00", ["Sat 18:00 to Sat 22:00"]),
        (
            "Sunday-mon,wed 23:00",
            "1:00",
            ["Mon 23:00 to Tue 01:00", "Wed 23:00 to Thu 01:00", "Sun 23:00 to Mon 01:00"],
        ),
        ("fri 18:00", "mon 06:00", ["Fri 18:00 to Mon 06:00"]),
        ("sat", "mon", ["Sat 00:00 to Mon 00:00"]),
        ("tue", "00:00", ["Tue 00:00 to Wed 00:00"]),
    ],
)
def test_period_with_weekdays_repeats_weekly(run_main, start, end, expected_periods):
    output = run_main(["configure", "job", "--schedule", "events", "7", start, end, "--time-zone", "Europe/Berlin"])
    schedules = [" ".join(line.split()) for line in output.splitlines() if line.startswith("schedule")]
    assert schedules == [f"schedule events 7/s, {period} Europe/Berlin weekly" for period in expected_periods]
    run_main("configure job --reset schedule")


def test_weekly_period_keeps_its_local_time_through_daylight_saving_time(run_main):
    command = "configure job --json --no-scale-down sat18:00 22:00 --time-zone Europe/Berlin"
    (period,) = msgspec.json.decode(run_main(command), type=JobSettings).no_scale_down_periods
    for monday, expected_hours in (("2030-01-07", [137, 138, 139, 140]), ("2030-07-01", [136, 137, 138, 139])):
        start_s = datetime.fromisoformat(f"{monday}T00:30Z").timestamp()
        times_s = [start_s + 3600 * hour for hour in range(168)]
        assert [hour for hour, time_s in enumerate(times_s) if period.overlaps(time_s, time_s)] == expected_hours
    run_main("configure job --reset no-scale-down")


def test_dashboard_token_can_read_but_is_not_the_cluster_token(run_main, cluster):
    token = run_main("dashboard --token").strip()
    assert token != cluster.credentials.token
    assert run_main("dashboard").strip() == f"{cluster.controller_urls[0]}/?token={token}"
    assert send_request(f"{cluster.controller_urls[0]}/metrics", token)[0] == 200


@pytest.mark.parametrize(
    ("command", "expected"),
    [
        ("explain absent", "no job 'absent'"),
        ("rollback absent", "no job 'absent'"),
        ("logs absent", "no job 'absent'"),
        ("delete job", "cancel it first"),
        ("delete job --force", "another backend"),
        ("cancel absent", "no job 'absent'"),
        ("history ../cluster", "job name '../cluster'"),
        ("read job", "another backend"),
        ("nodes --drain absent", "no node 'absent'"),
        ("submit absent.py", "cannot read job file absent.py"),
        ("rescale job count", "NAME=VALUE"),
        ("rescale job \udcff=1", "not valid UTF-8"),
        ("rescale job count=99", "outside its bounds"),
        ("configure job --target-utilization nan", "not a finite number"),
        ("configure job --target-utilization 75", "target_utilization is 75"),
        ("configure job --bounds count=3", "OPERATOR=MIN:MAX"),
        ("configure job --bounds count=1:99999999999999999999999", "not an integer"),
        ("configure job --no-scale-down 25:00 26:00", "'25:00'"),
        ("configure job --no-scale-down 18:00 2030-05-01", "must both be"),
        ("configure job --no-scale-down samstag18:00 22:00", "time 'samstag' must be"),
        ("configure job --no-scale-down mon-fri18:00 sat06:00", "may have one weekday"),
        ("configure job --no-scale-down 18:00 sat06:00", "may have one weekday"),
        ("configure job --no-scale-down sat2030-05-04 22:00", "must both be times of day"),
        ("configure job --schedule count 1 18:00 19:00", "source 'count'"),
        ("status --controller localhost", "http://HOST:PORT"),
        ("up --min-nodes 3 --max-nodes 2", "exceeds --max-nodes"),
    ],
)
def test_invalid_input_exits_with_status_2_and_its_cause(run_main, command, expected):
    assert expected in run_main(command, expected_status=2)


def test_failing_job_shows_its_traceback_and_continues_with_fixed_code(run_main, tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    (tmp_path / "orders").mkdir()
    (tmp_path / "orders/0.txt").write_text('{"customer": "a", "amount": 5}\nmalformed\n{"customer": "b"}\n')
    (tmp_path / "job.py").write_text(ORDERS_JOB)
    with start_cluster(tmp_path) as cluster:
        monkeypatch.setenv("STREAMSCALE_DIRECTORY", str(cluster.directory.root))
        run_main("submit job.py")
        wait_until(lambda: "Source 'orders' has found no input" in run_main("status"))
        (tmp_path / "orders/0.txt").rename(tmp_path / "orders/0.jsonl")
        wait_until(lambda: "KeyError: 'amount'" in run_main("status"))
        fixed_code = ORDERS_JOB.replace('["amount"]', '.get("amount", 0)')
        (tmp_path / "job.py").write_text(fixed_code, encoding="utf-8-sig", newline="\r\n")
        run_main("submit job.py")
        wait_until(lambda: run_main("read orders --sink amounts").split() == ["5", "0"])
        assert "all, amounts" in run_main("read orders", expected_status=2)
        assert json.loads(run_main("read orders --sink all --with-metadata").splitlines()[1])["key"] == "b"
        dead_letter = json.loads(run_main("read orders --dead-letters"))
        assert (dead_letter["record"], dead_letter["partition"], dead_letter["offset"]) == ("malformed", "0.jsonl", 31)
        wait_until(lambda: "Records rejected: 1." in run_main("status"))
