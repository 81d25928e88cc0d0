"""The stored code of release 0.4 runs with the host's current settings, which its keys may not have had."""

import msgspec
import pytest

from streamscale.cli.job_loading import rebuild_previous_graph
from streamscale.cluster.controller.compatibility import find_data_losses
from streamscale.cluster.submission import StoredSubmission
from streamscale.graph.spec import JobGraph
from streamscale.protocol.worker import JobProgram
from streamscale.submission.key_signatures import build_job_graph
from streamscale.submission.program import load_job

CODE = """
import os
from streamscale import Job
from streamscale.connectors import JsonLinesSource
FIELD = os.environ["KEY_FIELD"]
job = Job("job")
job.source("events", JsonLinesSource("input")).{}.process("sum", print, state=int)
"""
# The signature and the origin that release 0.4 stores if FIELD is "user".
CASES = [
    ("key_by(FIELD)", "field 'user'", "the input's value"),
    ("key_by(lambda r: r[FIELD].lower())", "function 7938379b", "the input's value"),
    (
        "map('parse', lambda r: {'id': r[FIELD]}).filter('keep', lambda r: dict(id=1)).key_by('id')",
        "field 'id'",
        "expression 70462836",
    ),
]


@pytest.mark.parametrize(("field", "expected_kinds"), [("user", []), ("group", ["key"])])
@pytest.mark.parametrize(("operators", "signature", "origin"), CASES)
def test_changed_setting_is_a_key_change(monkeypatch, operators, signature, origin, field, expected_kinds):
    monkeypatch.setenv("KEY_FIELD", field)
    job = load_job(program := JobProgram("job.py", CODE.format(operators)))
    new_graph, graph = build_job_graph(job), msgspec.to_builtins(job.build_topology())
    graph["operators"][-1].update(key_signatures=[("events", signature)], key_origins=[("events", origin)])
    stored = StoredSubmission(
        program=program, graph=msgspec.convert(graph, JobGraph), included_paths=(), excluded_names=()
    )
    assert [loss.kind for loss in find_data_losses(rebuild_previous_graph(stored), new_graph)] == expected_kinds
