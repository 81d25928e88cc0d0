"""A function may modify its record, without affecting the other consumers of its input."""

import pytest

from tests.engine.operators.test_operators import define_job


def clear_items(record):
    record["items"].clear()
    return 0


def clear_column(batch):
    batch["items"][:] = 0
    return batch


BRANCHES = {
    "map": lambda stream: stream.map("clear", clear_items),
    "key_by": lambda stream: stream.key_by(clear_items).map("clear", len),
    "map_batches": lambda stream: stream.map_batches("clear", clear_column),
}


@pytest.mark.parametrize("edge", ["forward", "rebalance"])
@pytest.mark.parametrize("name", BRANCHES)
def test_branch_does_not_see_the_changes_of_another(start_workers, name, edge):
    def build_records(batch):
        if name == "map_batches":
            return batch.select().with_columns(items=[[1]])
        return batch.with_records([{"items": [1]}])

    def add_operators(stream):
        stream = stream.map_batches("build", build_records)
        kept = getattr(stream, edge)().filter("keep", bool)
        BRANCHES[name](stream).sink("cleared")  # A worker runs the later operator first.
        return kept

    harness = start_workers(define_job([("a", 0, 0)], add_operators), parallelism=1)
    harness.checkpoint()
    assert harness.output["output"] == {"a": [{"items": [1]}]}
