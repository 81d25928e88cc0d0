"""Dropped state fields of a job that release 0.1 submitted, whose graph has no state schemas."""

import pytest

from streamscale.cluster.controller import upgrades
from streamscale.cluster.records import JobRecord, ProgramRef
from streamscale.cluster.submission import SubmitRequest
from streamscale.protocol.worker import UNDECLARED_FIELDS, JobProgram
from tests.support.reported_jobs import GRAPH


@pytest.mark.parametrize(
    ("program_path", "previous_graph", "expected_paths"),
    [("", None, ()), ("stored", GRAPH, (UNDECLARED_FIELDS,)), ("stored", None, ("",))],
)
def test_undeclared_fields_stay_dropped_only_if_the_types_were_compared(program_path, previous_graph, expected_paths):
    record = JobRecord("job", GRAPH, ProgramRef(program_path), "shard")
    request = SubmitRequest(graph=GRAPH, program=JobProgram("job.py", ""), previous_graph=previous_graph)
    assert upgrades._inherit_dropped_state(record, request) == expected_paths


def test_rollback_drops_the_named_fields():
    paths = ("count.added", "count[].added", "count", "absent.added")
    assert upgrades._select_uncomparable_fields(GRAPH, paths) == paths[:2]
