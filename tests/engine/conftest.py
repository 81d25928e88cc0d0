import pytest

from streamscale.engine.operators import series_times
from tests.support.workers import WorkerHarness


@pytest.fixture
def start_workers(tmp_path):
    """Return a function that deploys the job that build_job returns."""
    harnesses = []

    def deploy_job(build_job, parallelism=2, seed=0):
        directory = tmp_path / str(len(harnesses))
        directory.mkdir()
        harnesses.append(harness := WorkerHarness(build_job, directory, seed))
        harness.deploy(harness.build_assignment(parallelism))
        return harness

    yield deploy_job
    for harness in harnesses:
        harness.close()


@pytest.fixture
def immediate_confirmation(monkeypatch):
    """Let a jump in event time at the end of a partition move its watermark at once."""
    monkeypatch.setattr(series_times, "CONFIRMATION_TIMEOUT_S", 0.0)
