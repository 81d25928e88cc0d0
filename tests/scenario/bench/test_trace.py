import numpy as np
import pytest

from streamscale.checkpoint.manifest import Checkpoint, EpochCut, JobCommit
from streamscale.scenario.bench.trace import JobTrace
from tests.support.scenarios import build_event, create_scenario


@pytest.fixture
def trace(tmp_path):
    """Traffic stops from 5 to 20 s. The commit seen at 3 s advances no offset."""
    events = [build_event(5, "scale_traffic", "events", 0, duration_s=15)]
    trace = JobTrace(create_scenario(tmp_path, events=events).jobs[0], 100)
    for epoch, (cut_s, seen_s) in enumerate([(1, 1.5), (1, 3), (6, 6.5), (21, 21.5)]):
        offsets = {"events": dict(enumerate(trace.logs["events"].get_end_offsets(cut_s).tolist()))}
        partitions = {} if epoch else {"events": list("01234567")}
        checkpoint = Checkpoint(epoch, 1, 0.0, [EpochCut(epoch, 0, offsets)], partitions)
        trace.add_commit(JobCommit("job", 1, 0.0, checkpoint), seen_s)
    return trace


def test_freshness_is_the_age_of_the_oldest_uncovered_event(trace):
    freshness_s = trace.sample_freshness(np.array([1, 1.5, 6, 6.5, 19, 21, 22]))
    assert freshness_s == pytest.approx([1, 0.5, 5, 0, 0, 1, 1], abs=0.01)


def test_commit_gaps_exclude_time_without_input(trace):
    starts_s, ends_s = trace.get_commit_gaps(end_s=30)
    assert ends_s - starts_s == pytest.approx([1.5, 5, 1.5, 8.5], abs=0.01)
