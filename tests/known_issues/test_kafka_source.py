from unittest import mock

import pytest

from tests.engine.operators.test_source import build_merging_reader, propose_cut


@pytest.mark.xfail(reason="A long Kafka broker outage breaks the merge", strict=True)
def test_merge_keeps_its_order_through_a_long_outage(monkeypatch):
    monkeypatch.setattr("streamscale.engine.operators.source_merge.time", clock := mock.Mock())
    source, reader = build_merging_reader(a=[1], b=[2])
    records = []
    for epoch, blocked in enumerate([{"a": "no leader"}, {"a": "no leader"}, {}], 1):
        clock.monotonic.return_value = 60 * epoch
        source.get_blocked_partitions = source.get_unavailable_partitions = blocked.copy
        if part := reader.cut_epoch(propose_cut(reader, epoch)).records:
            records += part.sort_records().batch.to_records()
    assert records == [1, 2]
