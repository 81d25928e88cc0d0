import json
import re

import pytest

from streamscale.checkpoint.lineage import Lineage
from streamscale.connectors import JsonLinesSink
from tests.engine.connectors.test_publisher import create_publisher, publish_ids, variables  # noqa: F401
from tests.engine.connectors.test_rewind_plan import LOST, build_restored_lineage, request_rewind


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
