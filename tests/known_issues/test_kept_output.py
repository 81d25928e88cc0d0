import json
import re

import pytest

from streamscale.api.sink_repair import KEEP_PREFIX
from streamscale.checkpoint.lineage import Lineage
from streamscale.connectors import JsonLinesSink
from tests.connectors.test_file_cursors import consume_ids
from tests.connectors.test_kept_files import RESTORED_LINEAGE, publish_epochs
from tests.connectors.test_publisher import create_publisher, publish_ids, variables  # noqa: F401
from tests.connectors.test_rewind_plan import LOST, build_restored_lineage, request_rewind


@pytest.mark.xfail(reason="A rewind cannot withdraw part of a commit", strict=True, raises=AssertionError)
def test_rewind_withdraws_exactly_the_records_that_are_computed_again(tmp_path):
    sink = JsonLinesSink(tmp_path)
    publish_ids(create_publisher(sink, Lineage("id").enter_term(LOST, 2)), 3, 1, 2)
    publisher = create_publisher(sink, build_restored_lineage(3))  # Its epoch 3 has read record 1 without the sink.
    publish_ids(publisher, 4, 2)
    request_rewind(re.search(r"--rewind (\S+)`", publisher.stall_reason)[1])
    publisher.publish_next()
    lines = [line for path in tmp_path.glob("*.jsonl") for line in path.read_text().splitlines()]
    assert sorted(json.loads(line)["id"] for line in lines) == [1, 2]


@pytest.mark.xfail(reason="File names can sort out of order after a rewind", strict=True, raises=AssertionError)
def test_new_worker_keeps_the_name_order_after_a_consumer_removed_the_kept_files(tmp_path):
    publish_epochs(tmp_path, Lineage("id").enter_term(LOST, 2), [9])
    request_rewind(KEEP_PREFIX + LOST)
    old_publisher = create_publisher(JsonLinesSink(tmp_path), RESTORED_LINEAGE)
    publish_ids(old_publisher, 4, 104)
    consumed_ids = consume_ids(tmp_path)
    new_publisher = create_publisher(JsonLinesSink(tmp_path), RESTORED_LINEAGE)
    publish_ids(new_publisher, 5, 105)
    publish_ids(old_publisher, 6, 106)
    publish_ids(new_publisher, 7, 107)
    assert consumed_ids + consume_ids(tmp_path) == [9, 104, 105, 106, 107]
