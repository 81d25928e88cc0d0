"""Only a long publication reports progress, since a report separates its busy time from its records."""

import time
from unittest import mock

import pytest

from streamscale.api.connectors import Sink
from streamscale.checkpoint.lineage import Lineage
from streamscale.engine.publishing.publisher import Publisher
from tests.connectors.test_publisher import publish_ids


@pytest.mark.parametrize(("duration_s", "report_count"), [(1, 0), (30, 1)])
def test_progress_is_reported_only_in_a_long_publication(monkeypatch, duration_s, report_count):
    class SlowSink(Sink):
        def publish(self, part):
            clock.return_value += duration_s
            part.report_progress()

    clock, report_progress = mock.Mock(return_value=1000.0), mock.Mock()
    monkeypatch.setattr(time, "monotonic", clock)
    publish_ids(Publisher("job", 1, {"output": SlowSink()}, None, Lineage("id"), None, {}, report_progress), 1, 1)
    assert (clock.return_value, report_progress.call_count) == (1000 + duration_s, report_count)
