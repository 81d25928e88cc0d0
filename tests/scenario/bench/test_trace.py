import numpy as np
import pytest

from streamscale.checkpoint.manifest import Checkpoint, Deployment, EpochCut, JobCommit
from streamscale.graph.assignment import Assignment, Slot
from streamscale.scenario.bench.late_episodes import list_late_episodes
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


def test_late_episodes_name_their_nodes_and_split_the_delay(tmp_path):
    trace, start_time_s = JobTrace(create_scenario(tmp_path).jobs[0], 100), 1000.0
    # The job is late from 6 to 12 s because of its checkpoints, and from 21 to 23 s because of the log.
    commits = [(1, 1.2, 1.5), (2, 6.5, 7.2), (3, 10.5, 11), (11, 11.5, 12), (15, 15, 15), (16, 16, 16), (17, 17.5, 23)]
    for epoch, (cut_s, submitted_s, seen_s) in enumerate(commits):
        offsets = {"events": dict(enumerate(trace.logs["events"].get_end_offsets(cut_s).tolist()))}
        partitions = {} if epoch else {"events": list("01234567")}
        checkpoint = Checkpoint(epoch, 1, start_time_s + cut_s, [EpochCut(epoch, 0, offsets)], partitions)
        deployment = Deployment(Assignment(1, {"events": (Slot("first" if epoch < 4 else "second", 0),)}, {}))
        trace.add_commit(JobCommit("job", 1, start_time_s + submitted_s, checkpoint, deployment), seen_s)
    episodes = list_late_episodes({"job": trace}, {"job": "shard"}, 5.0, start_time_s)
    assert [each.node_ids for each in episodes] == [["first"], ["second"]]
    times_s = [(each.start_s, each.end_s, each.input_wait_s, each.checkpoint_s, each.log_s) for each in episodes]
    assert np.array(times_s) == pytest.approx(np.array([(6, 12, 1, 7.5, 0.5), (21, 23, 1, 0.5, 5.5)]), abs=0.02)
