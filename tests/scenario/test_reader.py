from pathlib import Path

import numpy as np
import pytest

from streamscale.cli.demo import DEMO_SCENARIO_PATH
from streamscale.cli.main import main
from streamscale.errors import InvalidInputError
from streamscale.scenario.reader import read_scenario
from tests.support.scenarios import build_event, build_operator, create_scenario, write_scenario

SCENARIO_DIRECTORY = Path(__file__).parents[2] / "scenarios"
SCENARIO_PATHS = [path for path in sorted(SCENARIO_DIRECTORY.glob("*.toml")) if path.stem != "expectations"]


@pytest.mark.parametrize("path", [*SCENARIO_PATHS, DEMO_SCENARIO_PATH], ids=lambda path: path.stem)
def test_reads_bundled_scenario(path):
    assert read_scenario(path).table.name == path.stem


@pytest.mark.parametrize(
    ("keys", "expected_text"),
    [
        ({"duration": 5}, "unknown field `duration`"),
        ({"duration_s": float("inf")}, "duration_s"),
        ({"time_scale": float("nan")}, "time_scale"),
        ({"warmup_s": 100}, "warmup_s"),
        ({"target_utilization": 75}, "target_utilization"),
        ({"cluster": {}}, "max_nodes"),
        ({"source": {"peak_rate": "high"}}, "jobs[0].sources[0].peak_rate"),
        ({"source": {"curve": "absent.csv"}}, "jobs[0].sources[0].curve"),
        ({"counter": {"kind": "join"}}, "jobs[0].operators[0].kind"),
        ({"counter": {"max_rate": 5}}, "max_rate applies only to kind sink"),
        ({"counter": {"state_update_bytes": 65}}, "state_update_bytes"),
        ({"counter": {"min_parallelism": 3, "max_parallelism": 2}}, "min_parallelism"),
        ({"counter": {"initial_parallelism": 65}}, "initial_parallelism"),
        ({"counter": {"name": "events"}}, "name 'events' is used 2 times"),
        ({"counter": build_operator("counter", "keyed", "absent:hash")}, "from is 'absent'"),
        ({"counter": build_operator("counter", "keyed", "counter:hash")}, "inputs form the cycle"),
        ({"job": {"name": "a/b"}}, "name 'a/b'"),
        ({"job": {"schedules": [{"start_s": 2, "end_s": 1, "source": "events", "min_rate": 1}]}}, "end_s"),
        ({"events": [build_event(1, "scale_traffic", "counter", 2)]}, "events[0]: target"),
        ({"events": [build_event(1, "scale_traffic", "events")]}, "value is required"),
        ({"events": [build_event(1, "set_hot_key", "events", 2)]}, "fraction"),
        ({"events": [build_event(1, "kill", "worker")]}, "target is 'worker'"),
        ({"events": [build_event(1, "kill", "node", 1.5)]}, "value is 1.5"),
        ({"events": [build_event(1, "kill", "node", job="other")]}, "job is 'other'"),
        ({"events": [build_event(1, "kill", "node", rescale_phase="switch")]}, "rescale_phase"),
    ],
)
def test_error_names_file_and_key(tmp_path, keys, expected_text):
    with pytest.raises(InvalidInputError) as raised:
        create_scenario(tmp_path, **keys)
    assert str(raised.value).startswith(str(tmp_path / "scenario.toml"))
    assert expected_text in str(raised.value)


def test_bench_exits_with_status_2_on_invalid_toml(tmp_path, capsys):
    (tmp_path / "broken.toml").write_text("name = ")
    assert main(["bench", str(tmp_path / "broken.toml"), "--output", str(tmp_path / "output")]) == 2
    assert "broken.toml" in capsys.readouterr().err


def test_accepts_byte_order_mark_and_crlf(tmp_path):
    path = write_scenario(tmp_path)
    expected = read_scenario(path).table
    path.write_bytes(b"\xef\xbb\xbf" + path.read_bytes().replace(b"\n", b"\r\n"))
    assert read_scenario(path).table == expected


def test_sorts_operators_topologically(tmp_path):
    operators = [build_operator("store", "sink", "parse:hash"), build_operator("parse", "map", "events:forward")]
    job = create_scenario(tmp_path, job={"operators": operators}).jobs[0]
    assert list(job.graph.operators_by_name) == ["events", "parse", "store"]


def test_copies_have_own_seed_rate_and_phase(tmp_path):
    jobs = create_scenario(tmp_path, job={"count": 2000, "rate_spread": 0.5, "phase_spread_s": 100}).jobs
    assert [job.name for job in jobs[:2]] == ["job-0", "job-1"]
    assert len({job.seed for job in jobs}) == 2000
    log_factors = np.log([job.sources["events"].table.peak_rate / 1000 for job in jobs])
    assert (np.median(log_factors), log_factors.std()) == pytest.approx((0, 0.5), abs=0.04)
    shifts_s = [job.sources["events"].table.curve_start_s for job in jobs]
    assert np.quantile(shifts_s, [0, 0.5, 1]) == pytest.approx([0, 50, 100], abs=4)


@pytest.mark.parametrize(("job_name", "expected"), [("job", [1, 1, 1]), ("job-1", [0, 1, 0]), (None, [1, 1, 1])])
def test_event_applies_to_named_copies(tmp_path, job_name, expected):
    event = build_event(1, "set_cost", "counter", 5, job=job_name)
    assert [len(job.events) for job in create_scenario(tmp_path, job={"count": 3}, events=[event]).jobs] == expected
