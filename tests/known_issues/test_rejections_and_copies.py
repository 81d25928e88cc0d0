"""Open bugs of sinks with foreign keys or dead letters, and of copied records."""

import pytest

from streamscale import get_context
from streamscale.engine.sink_repair import get_dead_letter_variable
from tests.engine.worker.test_publisher_group import (
    CheckedSink,
    TableSink,
    commit_invalid_order,
    create_group,
    publish_parts,
)


@pytest.mark.xfail(reason="A parent that is declared last cannot be repaired", strict=True, raises=AssertionError)
def test_repair_of_a_parent_that_is_declared_last_ends_the_stall(monkeypatch):
    monkeypatch.setattr(get_context(), "variables", {get_dead_letter_variable("orders"): "1"})
    group = create_group({"items": TableSink(orders := CheckedSink()), "orders": orders})
    commit_invalid_order(group, 1)
    publish_parts(group)
    assert [letter.operator for letter in group.take_dead_letters(2)] == ["orders"]
