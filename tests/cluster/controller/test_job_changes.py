import pytest
from msgspec.structs import replace

from streamscale.autoscaler.settings import Bounds, JobSettings
from streamscale.cluster.controller.compatibility import accept_data_losses, find_data_losses
from streamscale.cluster.controller.job_changes import (
    apply_code,
    apply_options,
    get_changed_bounds,
    patch_settings,
    resolve_manual_parallelism,
    restrict_settings,
)
from streamscale.cluster.records import JobRecord, ProgramRef, VersionOrigin
from streamscale.cluster.submission import SubmitRequest
from streamscale.errors import InvalidInputError
from streamscale.graph.spec import Edge, JobGraph, OperatorSpec
from streamscale.protocol.worker import JobProgram
from tests.support.reported_jobs import GRAPH

RECORD = JobRecord("job", GRAPH, ProgramRef("old"), "shard", retention_s=60, settings=JobSettings(slot_quota=3))
SOURCE, COUNT, OUTPUT = GRAPH.operators


def submit_graph(operators=GRAPH.operators, **fields):
    request = SubmitRequest(graph=JobGraph(operators, 64), program=JobProgram("job.py", ""), **fields)
    return apply_code(apply_options(RECORD, request), ProgramRef("new"), request.graph, VersionOrigin())


def test_resubmission_may_add_operators_and_keeps_options_that_are_not_given():
    record = submit_graph((*GRAPH.operators, OperatorSpec("extra", "keyed", (Edge("events", "hash"),))))
    assert (record.program.path, record.retention_s, record.settings.slot_quota) == ("new", 60, 3)
    assert submit_graph(output_retention_s=0).retention_s is None


def test_record_keeps_the_latest_versions_and_the_same_program_adds_none():
    record = RECORD
    for index in [*range(8), 7]:
        record = apply_code(record, ProgramRef(str(index)), GRAPH, VersionOrigin())
    assert (record.version, [code.version for code in record.versions]) == (8, [3, 4, 5, 6, 7])


def test_rollback_drops_only_the_settings_of_removed_operators():
    settings = JobSettings(bounds={"count": Bounds(2), "added": Bounds(3)})
    assert restrict_settings(settings, GRAPH) == JobSettings(bounds={"count": Bounds(2)})


@pytest.mark.parametrize(
    ("operators", "expected"),
    [
        ((SOURCE, replace(COUNT, state_signature="count: <f8"), OUTPUT), "from 'count: <i8' to 'count: <f8'"),
        ((SOURCE, replace(COUNT, kind="map"), OUTPUT), "'count' became a map operator"),
        ((SOURCE, COUNT, replace(OUTPUT, publishes=False)), "'output' no longer publishes"),
        ((replace(SOURCE, name="clicks"),), "'events' was removed.*pass --drop-state events --drop-state output$"),
    ],
)
def test_incompatible_graph_is_refused_with_the_reason(operators, expected):
    with pytest.raises(InvalidInputError, match=expected):
        accept_data_losses("job", list(find_data_losses(GRAPH, JobGraph(operators, 64))), ["", "count"])


def test_bounds_override_applies_at_submission_and_its_removal_restores_the_code_bounds():
    record = submit_graph(settings_patch={"bounds": {"count": {"max_parallelism": 20}}})
    assert record.graph.groups["count"].max_parallelism == 20
    assert get_changed_bounds(record) == {}
    assert get_changed_bounds(replace(record, settings=JobSettings())) == {"count": (1, 8)}


def test_patch_merges_nested_values_and_null_resets():
    settings = JobSettings(target_utilization=0.5, bounds={"count": Bounds(2, 6), "events": Bounds(3)})
    patched = patch_settings(settings, {"target_utilization": None, "bounds": {"count": {"max_parallelism": 4}}}, GRAPH)
    assert patched == JobSettings(bounds={"count": Bounds(2, 4), "events": Bounds(3)})


@pytest.mark.parametrize(
    ("patch", "expected"),
    [
        ({"target_utilization": 75}, "target_utilization is 75"),
        ({"utilization": 0.5}, "unknown field `utilization`"),
        ({"bounds": {"absent": {"min_parallelism": 1}}}, "'absent'"),
        ({"bounds": {"output": {"min_parallelism": 9}}}, "min_parallelism 9 and max_parallelism 8"),
    ],
)
def test_invalid_patch_names_its_cause(patch, expected):
    with pytest.raises(InvalidInputError, match=expected):
        patch_settings(JobSettings(), patch, GRAPH)


@pytest.mark.parametrize(
    ("requested", "expected"),
    [({}, "empty"), ({"absent": 1}, "no operator"), ({"output": 9}, "1 to 8"), ({"count": 2, "output": 3}, "single")],
)
def test_invalid_manual_rescale_names_its_cause(requested, expected):
    with pytest.raises(InvalidInputError, match=expected):
        resolve_manual_parallelism(GRAPH, JobSettings(), requested)
