from unittest import mock

import numpy as np
import pytest

from streamscale.api.connectors import DELETED_OFFSET
from streamscale.engine.sources.cut import combine_proposals
from streamscale.engine.sources.operator import SourceReader
from streamscale.protocol.worker import NO_WATERMARK_MS, IdleRule
from tests.support.workers import ListSource

ALL_KEY_GROUPS = np.ones(4, bool)


def build_reader(**record_counts):
    source = ListSource({name: [(0, offset, None) for offset in range(count)] for name, count in record_counts.items()})
    return source, SourceReader(source, 0, list(record_counts), {}, ALL_KEY_GROUPS)


def cut_epoch(reader, record_limit, epoch):
    """Every partition without input in this epoch is idle."""
    reader.start_epoch(epoch, record_limit, IdleRule(first_active_epoch=epoch))
    return reader.cut_epoch()


def test_record_limit_is_shared_in_proportion_to_backlog():
    _, reader = build_reader(large=900, small=100, empty=0)
    cut = cut_epoch(reader, record_limit=100, epoch=1)
    assert (cut.offsets, cut.is_limited) == ({0: 90, 1: 10, 2: 0}, True)
    assert [round(reader.get_backlog(partition)) for partition in reader.partitions] == [810, 90, 0]


def test_partitions_take_turns_when_they_outnumber_the_record_limit():
    source, reader = build_reader(**{f"partition_{index}": 2 for index in range(100)})
    for epoch in range(1, 11):
        assert len(cut_epoch(reader, record_limit=10, epoch=epoch).records) <= 11
        for records in source.partitions.values():
            records.append((0, len(records), None))
    assert min(partition.offset for partition in reader.partitions) == 1


def test_rounding_of_many_small_shares_does_not_exceed_the_record_limit():
    _, reader = build_reader(**{f"partition_{index}": 50 for index in range(100)})
    for epoch in range(1, 11):
        assert len(cut_epoch(reader, record_limit=130, epoch=epoch).records) in (130, 131)
    assert {partition.offset for partition in reader.partitions} <= {12, 13, 14}


def test_partition_with_backlog_is_never_idle():
    _, reader = build_reader(unread=10, empty=0)
    watermarks_ms = []
    for epoch, record_limit in enumerate([0, 0, 100, 100], 1):
        cut_epoch(reader, record_limit, epoch)
        watermarks_ms.append(reader.report_time().active_ms)
    assert watermarks_ms == [NO_WATERMARK_MS, NO_WATERMARK_MS, 9, None]


def test_new_partition_is_read_from_the_epoch_that_adds_it():
    source, reader = build_reader(old=0)
    source.partitions["new"] = [(0, 0, None)]
    assert reader.discover_partitions() == ["new"]
    reader.add_partitions(["new"], ALL_KEY_GROUPS, first_epoch=5)
    assert cut_epoch(reader, 100, epoch=4).offsets == {0: 0}
    assert (reader.discover_partitions(), reader.get_unread_since_s()) == (["new"], 0)
    assert cut_epoch(reader, 100, epoch=5).offsets == {1: 1}
    assert (reader.discover_partitions(), reader.get_unread_since_s()) == ([], None)


def test_arrivals_exclude_the_backlog_at_the_start():
    source, reader = build_reader(events=50)
    cut_epoch(reader, 10, epoch=1)
    source.partitions["events"] += [(0, 0, None)] * 7
    reader.poll_end_offsets()
    assert round(reader.take_arrivals(reader.partitions[0])) == 7


def test_truncated_partition_is_an_error():
    source, reader = build_reader(events=5)
    cut_epoch(reader, 100, epoch=1)
    source.partitions["events"].pop()
    with pytest.raises(ValueError, match="partition 'events' now ends before offset 5"):
        cut_epoch(reader, 100, epoch=2)


def test_new_owner_waits_briefly_for_an_end_offset_that_the_old_owner_saw(monkeypatch):
    (_, old_owner), (source, new_owner) = build_reader(events=10), build_reader(events=8)
    cut_epoch(old_owner, 100, epoch=1)
    new_owner.export_handover(ALL_KEY_GROUPS)
    new_owner.accept_handover(old_owner.export_handover(ALL_KEY_GROUPS))
    monkeypatch.setattr("streamscale.engine.sources.operator.time", mock.Mock(monotonic=lambda: 0.0))
    assert cut_epoch(new_owner, 100, epoch=2).offsets == {}
    monkeypatch.setattr("streamscale.engine.sources.operator.time", mock.Mock(monotonic=lambda: 1e12))
    with pytest.raises(ValueError, match="now ends before offset 10"):
        cut_epoch(new_owner, 100, epoch=3)
    source.partitions["events"] += [(0, 0, None)] * 4
    assert cut_epoch(new_owner, 100, epoch=3).offsets == {0: 12}


def build_merging_reader(**times_ms):
    """Partitions with the same first letter are a series."""
    source = ListSource({name: [(0, time_ms, time_ms) for time_ms in each] for name, each in times_ms.items()})
    source.merges_by_event_time, source.register_partitions = True, lambda names: [name[0] for name in names]
    return source, SourceReader(source, 0, list(times_ms), {}, ALL_KEY_GROUPS)


def propose_cut(reader, epoch):
    reader.start_epoch(epoch, 100, IdleRule())
    return combine_proposals([reader.propose_cut()])


def test_deletion_of_a_finished_partition_during_an_epoch_keeps_the_proposed_records():
    source, reader = build_merging_reader(a1=[], a2=[1], a3=[2], b=[3])
    combined = propose_cut(reader, epoch=1)
    source.get_end_offsets = lambda _: [DELETED_OFFSET, 1, 1, 1]
    assert reader.cut_epoch(combined).records.sort_records().batch.to_records() == [1, 2, 3]


@pytest.mark.parametrize(("first_time_ms", "is_in_order"), [(2000, True), (2, False)])
def test_records_that_arrive_during_an_epoch_exceed_its_limit_only_to_keep_their_order(first_time_ms, is_in_order):
    source, reader = build_merging_reader(a=[1], b=[1000])
    reader.cut_epoch(propose_cut(reader, epoch=1))
    source.partitions["b"].append((0, 3000, 3000))
    combined = propose_cut(reader, epoch=2)
    source.partitions["a"] += [(0, time_ms, time_ms) for time_ms in range(first_time_ms, first_time_ms + 500)]
    assert len(reader.cut_epoch(combined).records) == (501 if is_in_order else 101)


@pytest.mark.parametrize("recovers", [False, True])
@pytest.mark.parametrize(("is_unavailable", "end_offset", "timeout_s"), [(False, 1, 30), (True, 1, 30), (True, 0, 10)])
def test_merge_waits_for_a_slow_or_unavailable_partition(monkeypatch, is_unavailable, end_offset, timeout_s, recovers):
    monkeypatch.setattr("streamscale.engine.sources.merge.time", clock := mock.Mock())
    source, reader = build_merging_reader(a=[1], b=[2])
    read_ranges, blocked = source.read, {}
    source.read = lambda ranges: read_ranges(
        [each._replace(end=0) if each.partition == "a" else each for each in ranges]
    )
    source.get_end_offsets = lambda _: [end_offset, 1]
    source.get_blocked_partitions = source.get_unavailable_partitions = lambda: blocked
    reader.poll_end_offsets()
    if is_unavailable:
        blocked["a"] = "its leader is unavailable"
    for epoch, time_s in enumerate([1, timeout_s], 1):
        clock.monotonic.return_value = time_s
        assert reader.cut_epoch(propose_cut(reader, epoch)).records is None
    clock.monotonic.return_value = timeout_s + 2
    if recovers:
        del source.read, source.get_end_offsets
        blocked.clear()
    records = reader.cut_epoch(propose_cut(reader, epoch=3)).records
    assert records.sort_records().batch.to_records() == ([1, 2] if recovers else [2])


@pytest.mark.parametrize("record_limit", [7, 30, 100])
def test_series_stays_in_order_if_reads_return_prefixes(record_limit):
    source = ListSource({str(start): [(0, 0, index) for index in range(start, start + 20)] for start in (0, 20, 40)})
    read_ranges, source.register_partitions = source.read, lambda names: ["log"] * len(names)
    source.read = lambda ranges: read_ranges([each._replace(end=min(each.end, each.start + 3)) for each in ranges])
    reader = SourceReader(source, 0, list(source.partitions), {}, ALL_KEY_GROUPS)
    parts = filter(None, [cut_epoch(reader, record_limit, epoch).records for epoch in range(1, 30)])
    assert [record for part in parts for record in part.sort_records().batch.to_records()] == [*range(60)]
