import configparser
from pathlib import Path

UNIT_PATH = Path(__file__).resolve().parents[3] / "deploy/systemd/streamscale-agent.service"


def test_stop_signals_only_the_agent_so_that_its_workers_run_during_the_drain():
    unit = configparser.ConfigParser()
    unit.read_string(UNIT_PATH.read_text())
    assert unit["Service"].get("KillMode") == "mixed"
