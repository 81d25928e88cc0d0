import pytest

from streamscale.errors import InvalidInputError
from streamscale.scenario.model import change_play_speed
from streamscale.scenario.reader import read_scenario
from tests.support.expectations import SCENARIO_DIRECTORY
from tests.support.scenarios import write_scenario

CONTENT = "time_s,a,b,c\n10,1,0.5,0.25\n11,0.9,0.8,0.7\n13,0.1,0.2,0.3\n"


def read_speeds(directory, content, first_column=0):
    (directory / "speeds.csv").write_bytes(content.encode())
    path = write_scenario(directory, cluster={"max_nodes": 4, "node_speeds": "speeds.csv"})
    return read_scenario(path, first_column).node_speeds


@pytest.mark.parametrize("content", [CONTENT, "\ufeff" + CONTENT.replace("\n", "\r\n") + ",,,\r\n\r\n"])
def test_row_applies_until_the_next_and_rows_repeat(tmp_path, content):
    speeds = read_speeds(tmp_path, content)
    times_s = [0, 0.99, 1, 2.9, 3, 4.9, 5, 6]
    assert [speeds.get_speeds(time_s)[0] for time_s in times_s] == [1, 1, 0.9, 0.9, 0.1, 0.1, 1, 0.9]


@pytest.mark.parametrize(("start_s", "end_s", "expected"), [(0, 0.5, 1), (0.5, 1.5, 0.95), (4, 6, 0.55), (2, 52, 0.6)])
def test_mean_speed_weights_rows_by_their_time(tmp_path, start_s, end_s, expected):
    assert read_speeds(tmp_path, CONTENT).compute_mean_speeds(start_s, end_s)[0] == pytest.approx(expected)


def test_single_row_applies_forever(tmp_path):
    assert read_speeds(tmp_path, "time_s,a\n0,0.5").get_speeds(1e6).tolist() == [0.5]


@pytest.mark.parametrize("first_column", [1, 4])
def test_first_column_rotates_the_columns(tmp_path, first_column):
    assert read_speeds(tmp_path, CONTENT, first_column).get_speeds(0).tolist() == [0.5, 0.25, 1]


def test_first_column_without_speeds_is_refused(tmp_path):
    with pytest.raises(InvalidInputError, match=r"--first-speed-column needs cluster\.node_speeds"):
        read_scenario(write_scenario(tmp_path), 1)


@pytest.mark.parametrize(
    ("content", "message"),
    [
        ("", "line 1: expected the header"),
        ("0,1,1\n1,1,1\n", "line 1: expected the header"),
        ("time_s\n0\n", "line 1: expected the header"),
        ("time_s,a\n", "line 1: expected a row"),
        ("time_s,a,b\n0,1,1\n\n1,1\n", "line 4: the row has 2 cells, but the header has 3"),
        ("time_s,a,b\n0,1,fast\n", "line 2: b is 'fast'; expected a number"),
        ("time_s,a,b\n0,,1\n", "line 2: a is ''; expected a number"),
        ("time_s,a\nnan,1\n", "line 2: time_s is 'nan'; expected a number"),
        ("time_s,a\n0,1\n1,0\n", "line 3: a is 0; expected a speed above 0 and at most 1"),
        ("time_s,a\n0,95\n", "line 2: a is 95; expected a speed"),
        ("time_s,a\n1,1\n1,1\n", "line 3: time_s is 1; expected more than the previous row's 1"),
    ],
)
def test_malformed_file_is_an_error_that_names_its_line(tmp_path, content, message):
    with pytest.raises(InvalidInputError, match=rf"cluster\.node_speeds: .*speeds\.csv: {message}"):
        read_speeds(tmp_path, content)


def test_measured_speeds_are_kept_at_another_play_speed():
    scenario = change_play_speed(read_scenario(SCENARIO_DIRECTORY / "noisy/noisy-peak.toml"), 2)
    assert scenario.node_speeds.rows.shape == (300, 79)
