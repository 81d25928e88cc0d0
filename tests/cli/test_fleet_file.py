import pytest

from streamscale.autoscaler.settings import Bounds
from streamscale.cli.fleet_file import read_fleet
from streamscale.cluster.team_api import DeclaredState, JobOptions, TeamSettings
from streamscale.errors import InvalidInputError

FULL_FLEET = """
[teams.ads]
slot_quota = 200

[jobs."ads.join"]
file = "ads/join.py"
parameters = {topic = "-clicks=eu", limit = 5}
include = ["tables"]
drop_state = ["old"]
checkpoint_interval_s = 2
output_retention_s = 3600
rescale_mode = "restart"
static_slots = 12
freshness_target_s = 30
bounds = {match = "2:16"}
schedule = [["clicks", 400000, "18:00", 22:00:00]]
time_zone = "Europe/Berlin"
advisory = true
paused = true

[jobs.plain]
file = "plain.py"
"""


@pytest.mark.parametrize("content", [FULL_FLEET, "\ufeff" + FULL_FLEET.replace("\n", "\r\n")])
def test_keys_are_the_options_of_submit(tmp_path, content):
    (path := tmp_path / "fleet.toml").write_bytes(content.encode())
    fleet = read_fleet(path)
    assert fleet.teams == {"ads": TeamSettings(200)}
    assert fleet.jobs["plain"].options == JobOptions()
    _, arguments, options = fleet.jobs["ads.join"]
    assert arguments.file == tmp_path / "ads/join.py" and arguments.include == ["tables"]
    assert dict(arguments.parameters) == {"topic": "-clicks=eu", "limit": "5"}
    assert (options.checkpoint_interval_s, options.output_retention_s, options.static_slots) == (2, 3600, 12)
    assert options.rescale_mode == "restart" and options.declared_state == DeclaredState(("old",))
    settings = options.settings
    assert settings.bounds == {"match": Bounds(2, 16)} and settings.freshness_target_s == 30
    assert settings.advisory and settings.paused
    [schedule] = settings.schedules
    assert (schedule.min_rate, schedule.end_s - schedule.start_s, schedule.time_zone) == (4e5, 14400, "Europe/Berlin")


@pytest.mark.parametrize(
    ("line", "expected"),
    [
        ("slot_quta = 3", "slot_quta: unknown key; expected one of advisory, bounds"),
        ("slot_quota = -3", "slot_quota: '-3' is not a finite number"),
        ("slot_quota = [1, 2]", "slot_quota: expected a single value"),
        ("slot_quota = true", "slot_quota: expected a string or a number"),
        ("target_utilization = 3", "target_utilization: invalid settings: target_utilization is 3"),
        ("policy = 'fast'", "policy: invalid choice: 'fast'"),
        ("paused = 'yes'", "paused: Expected `bool`"),
        ("bounds = {count = 3}", "bounds: 'count=3' is not OPERATOR=MIN:MAX"),
        ("parameters = {a = [1]}", "parameters: expected a string or a number"),
        ("parameters = {'a=b' = 1}", "parameters: name 'a=b' contains '='"),
        ("no_scale_down = [['1:00']]", "no_scale_down: expected 2 arguments"),
        ("no_scale_down = [['1:00', 'noon']]", "no_scale_down: time 'noon' must be HH:MM"),
        ("no_scale_down = [['1:00', '2:00']]\ntime_zone = 'Mars'", "time_zone: "),
    ],
)
def test_error_names_the_file_and_the_key(tmp_path, line, expected):
    (path := tmp_path / "fleet.toml").write_text(f'[jobs."ads.join"]\nfile = "join.py"\n{line}\n')
    with pytest.raises(InvalidInputError) as error:
        read_fleet(path)
    assert f'{path}: jobs."ads.join".{expected}' in str(error.value)


def test_all_errors_are_reported_together(tmp_path):
    (path := tmp_path / "fleet.toml").write_text(
        '[teams.ads]\nslot_quota = 0\n[teams."a.b"]\n[jobs.ads.join]\nfile = "join.py"\n[jobs."a b"]\n'
    )
    with pytest.raises(InvalidInputError) as error:
        read_fleet(path)
    for expected in ("teams.ads: Expected `float` >= 0.01", "team name 'a.b'", "needs quotes", "job name 'a b'"):
        assert expected in str(error.value)


@pytest.mark.parametrize(("content", "expected"), [("[job.a]", "job: expected only"), ("a = ", "cannot read")])
def test_invalid_document_is_refused(tmp_path, content, expected):
    (path := tmp_path / "fleet.toml").write_text(content)
    with pytest.raises(InvalidInputError, match=expected):
        read_fleet(path)
