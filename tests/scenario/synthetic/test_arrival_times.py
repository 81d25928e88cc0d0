import time
from pathlib import Path

from streamscale.api.connectors import OffsetRange
from streamscale.api.context import get_context
from streamscale.scenario.reader import read_scenario
from streamscale.scenario.synthetic.clock import START_TIME_VARIABLE, RunClock
from streamscale.scenario.synthetic.definition import RunParameters
from streamscale.scenario.synthetic.source import SyntheticSource

SCENARIO_PATH = Path(__file__).parents[3] / "benchmarks" / "lost_twentieth.toml"


def test_arrival_times_are_unix_times(monkeypatch):
    """Otherwise a job's freshness rises after a rollback until it has read its whole backlog."""
    (job,), start_time_s = read_scenario(SCENARIO_PATH).jobs, round(time.time()) - 20
    monkeypatch.setattr(get_context(), "variables", {START_TIME_VARIABLE: str(start_time_s)})
    source = SyntheticSource(job.sources["events"], RunClock(RunParameters(100, 1), []), 0)
    result = source.read([OffsetRange("0", 0, 50), OffsetRange("1", 7, 7)])
    assert result.min_arrival_times_ms == [start_time_s * 1000 + result.batch.times_ms[-1], 0]
