"""An entry waits for the shard's other long epochs, unless a job would become late or is being changed."""

from unittest import mock

import pytest
from msgspec.structs import replace

from streamscale.checkpoint.manifest import Checkpoint, Deployment, JobCommit
from streamscale.cluster.coordinator.states import Prefetching, Running
from streamscale.cluster.coordinator.tick_batching import can_delay_entry
from streamscale.graph.assignment import Assignment

COMMIT = JobCommit("done", 1, 0.0, Checkpoint(5, 1, 0.0))


def build_job(state_type=Running, is_lagging=False, spacing_s=3, has_open_epoch=True):
    state = mock.Mock(spec=state_type, attempt=mock.Mock())
    state.attempt.long_epochs.spacing_s = spacing_s
    state.attempt.epochs.get_oldest_epoch.return_value = mock.Mock() if has_open_epoch else None
    return mock.Mock(state=state, is_lagging=lambda _: is_lagging)


@pytest.mark.parametrize(
    ("commit", "done_options", "other_options", "expected"),
    [
        (COMMIT, {}, {}, True),
        (COMMIT, {"spacing_s": 0}, {}, True),
        (COMMIT, {"is_lagging": True}, {}, False),
        (COMMIT, {"state_type": Prefetching}, {}, False),
        (COMMIT, {}, {"has_open_epoch": False}, False),
        (COMMIT, {}, {"is_lagging": True}, False),
        (COMMIT, {}, {"spacing_s": 0}, False),
        (replace(COMMIT, checkpoint=None), {}, {}, False),
        (replace(COMMIT, deployment=Deployment(Assignment(2, {}, {}))), {}, {}, False),
    ],
)
def test_entry_waits_only_while_every_job_can(commit, done_options, other_options, expected):
    jobs = {"done": build_job(has_open_epoch=False, **done_options), "other": build_job(**other_options)}
    assert can_delay_entry([commit], jobs, ["done", "unloaded", "other"], 0.0) == expected
