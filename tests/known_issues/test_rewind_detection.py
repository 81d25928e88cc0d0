"""Rewinds after the restore of a backup of epoch 2, in which the job reads only the source "events"."""

import json

import pytest

from streamscale.checkpoint.lineage import Lineage
from streamscale.connectors import JsonLinesSink
from streamscale.engine.sink_repair import KEEP_PREFIX
from tests.engine.connectors.test_publisher import create_publisher, publish_ids, variables  # noqa: F401
from tests.engine.connectors.test_rewind_plan import LOST, build_restored_lineage, request_rewind


@pytest.mark.xfail(reason="New files sort among those that a rewind kept", strict=True, raises=AssertionError)
def test_new_files_sort_after_kept_files(tmp_path):
    sink = JsonLinesSink(tmp_path)
    publish_ids(create_publisher(sink, Lineage("id").enter_term(LOST, 2)), 9, 1)
    request_rewind(KEEP_PREFIX + LOST)
    publish_ids(create_publisher(sink, build_restored_lineage(3)), 4, 2)
    assert [json.loads(path.read_text())["id"] for path in sorted(tmp_path.glob("*.jsonl"))] == [1, 2]
