"""BatchState.update stores the last value of a key that its selection names several times."""

import numpy as np
import pytest

from streamscale.engine.state.store import StateStore
from tests.engine.operators.test_operators import define_job


@pytest.mark.parametrize(("dtype", "values"), [(bytes, [b"1", b"2", b"3"]), ("int64", [1, 2, 3]), ("int64", 7)])
def test_store_receives_each_row_once(start_workers, monkeypatch, dtype, values):
    written_rows = []
    method_name = "write_bytes" if dtype is bytes else "write"
    write_rows = getattr(StateStore, method_name)

    def record_rows(store, name, rows, values):
        written_rows.extend(rows.tolist())
        write_rows(store, name, rows, values)

    def store_last(batch, state):
        state.update("last", state.key_indexes, values)
        return batch.with_records([state["last"][index] for index in state.key_indexes])

    monkeypatch.setattr(StateStore, method_name, record_rows)
    events = [(key, 0, 0) for key in "aba"]
    job = define_job(events, lambda stream: stream.process_batches("last", store_last, state={"last": dtype}))
    harness = start_workers(job, parallelism=1)
    harness.checkpoint()
    _, second, third = np.broadcast_to(values, 3).tolist()
    assert harness.output["output"] == {"a": [third] * 2, "b": [second]}
    assert len(written_rows) == len(set(written_rows)) == 2
