"""Rewinds after the restore of a backup of epoch 2, in which the job reads only the source "events"."""

import json

import pytest
from msgspec.structs import replace

from streamscale.checkpoint.lineage import Lineage
from streamscale.connectors import JsonLinesSink, JsonLinesSource
from streamscale.engine.sink_repair import KEEP_PREFIX
from streamscale.engine.worker.rewind_plan import find_unrepeated_terms
from tests.checkpoint.test_garbage import JobLog
from tests.checkpoint.test_removed_sink_output import deploy_version
from tests.engine.connectors.test_publisher import create_publisher, publish_ids, variables  # noqa: F401
from tests.engine.connectors.test_rewind_plan import LOST, build_restored_lineage, request_rewind


def list_kept_terms(job, sources):
    lineage = replace(job.log.state.get_job("job").lineage, terms=build_restored_lineage(0).terms)
    return list(find_unrepeated_terms([LOST], "output", lineage, sources))


@pytest.mark.xfail(reason="A rewind can keep output that is all computed again", strict=True, raises=AssertionError)
def test_rewind_withdraws_output_of_a_sink_that_was_added_with_its_source(object_store, tmp_path):
    job = JobLog(object_store)
    deploy_version(job, 1)
    job.commit_checkpoint(3)
    deploy_version(job, 2, "output")
    assert list_kept_terms(job, {"added": JsonLinesSource(tmp_path)}) == []


@pytest.mark.xfail(reason="New files sort among those that a rewind kept", strict=True, raises=AssertionError)
def test_new_files_sort_after_kept_files(tmp_path):
    sink = JsonLinesSink(tmp_path)
    publish_ids(create_publisher(sink, Lineage("id").enter_term(LOST, 2)), 9, 1)
    request_rewind(KEEP_PREFIX + LOST)
    publish_ids(create_publisher(sink, build_restored_lineage(3)), 4, 2)
    assert [json.loads(path.read_text())["id"] for path in sorted(tmp_path.glob("*.jsonl"))] == [1, 2]
