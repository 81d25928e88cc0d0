import json
import time
from unittest import mock

import pytest

from streamscale.connectors import JsonLinesSource, event_clock
from tests.support.source_job import SourceJob


@pytest.mark.xfail(reason="A node's clock that stays behind rejects current times", strict=True, raises=AssertionError)
def test_current_time_is_accepted_by_a_node_that_is_two_days_behind(tmp_path, monkeypatch):
    clock = mock.Mock(**{"time.return_value": time.time() - 2 * 86_400, "clock_gettime.return_value": 0.0})
    monkeypatch.setattr(event_clock, "time", clock)
    (tmp_path / "a.jsonl").write_text(f"{json.dumps({'at': time.time()})}\n")
    job = SourceJob(lambda: JsonLinesSource(tmp_path, time="at", time_format="s"))
    assert (len(job.read_records()), job.dead_letters) == (1, [])
