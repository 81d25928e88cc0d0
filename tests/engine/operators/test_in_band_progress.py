"""Sources with in-band watermarks deliver timely records, unless results that precede them can fire."""

import time
from types import SimpleNamespace

import numpy as np
import pytest

from streamscale.engine.event_time import in_band, series_times
from streamscale.engine.sources import operator as source
from streamscale.engine.sources.cut import combine_proposals, find_ceiling_horizon
from streamscale.protocol.worker import IdleRule
from tests.support.watermark_job import SeriesSource

OWNED = np.ones(1, bool)


def run_epoch(reader, epoch, ceiling_ms=10**9):
    """Return the epoch's event times, and the highest watermark that its steps allow."""
    reader.start_epoch(epoch, 1000, IdleRule())
    reader.discover_partitions()
    reader.record_proposals(combined := combine_proposals([reader.propose_cut(has_in_band_watermarks=True)]))
    horizon = find_ceiling_horizon([reader.find_crossings(combined, {"window": ceiling_ms})], combined.end)
    records = reader.cut_epoch(combined.apply_confirmations([horizon])).records
    steps = reader.build_steps("events")
    watermark_ms = min(steps.max_watermark_ms, np.frombuffer(steps.merge_times_ms, np.int64)[-1])
    return sorted(records.batch.times_ms.tolist()) if records else [], watermark_ms


@pytest.mark.parametrize("admission_delay", [0, 1])
def test_records_and_watermark_advance_while_a_new_partition_is_always_pending(monkeypatch, admission_delay):
    monkeypatch.setattr(source, "DISCOVERY_INTERVAL_S", 0)
    connector, times_ms = SeriesSource(["east"]), []
    reader = source.SourceReader(connector, 0, ["east"], {}, OWNED)
    for epoch in range(1, 21):
        connector.partitions[f"east.{epoch}"] = [(0, epoch * 100, None)]
        if epoch > 1:
            reader.add_partitions([f"east.{epoch - 1}"], OWNED, epoch + admission_delay)
        epoch_times_ms, watermark_ms = run_epoch(reader, epoch)
        times_ms += epoch_times_ms
        assert watermark_ms == times_ms[-1] if epoch_times_ms else watermark_ms <= max(times_ms, default=0)
    assert times_ms[:15] == list(range(100, 1600, 100))


@pytest.mark.parametrize("lag_ms", [50_000, 3_600_000])
def test_lagging_partition_within_the_ceiling_delays_no_timely_record(lag_ms):
    connector = SeriesSource(["timely", "lagging"])
    reader = source.SourceReader(connector, 0, ["timely", "lagging"], {}, OWNED)
    for epoch in range(1, 12):
        connector.partitions["lagging"].append((0, epoch * 100, None))
        connector.partitions["timely"].append((0, epoch * 100 + lag_ms, None))
        expected_ms = [epoch * 100, epoch * 100 + lag_ms] if epoch <= 10 else []
        assert run_epoch(reader, epoch, ceiling_ms=1000)[0] == expected_ms


def test_blocked_partition_delays_no_record_of_another(monkeypatch):
    connector = SeriesSource(["timely", "blocked"])
    monkeypatch.setattr(connector, "get_blocked_partitions", lambda: {"blocked": "a transaction is open"})
    monkeypatch.setattr(connector, "get_stable_time_s", lambda _: 0.5)
    reader = source.SourceReader(connector, 0, ["timely", "blocked"], {}, OWNED)
    for epoch in range(1, 6):
        connector.partitions["blocked"].append((0, epoch * 400, None))
        connector.partitions["timely"].append((0, epoch * 400 + 50_000, None))
        assert run_epoch(reader, epoch, ceiling_ms=1000)[0] == [epoch * 400, epoch * 400 + 50_000]


@pytest.mark.parametrize("event", ["start", "rollback", "handover", "backlog"])
def test_recent_records_wait_at_a_jump_only_in_the_first_backlog(monkeypatch, event):
    connector, now_ms = SeriesSource(["east"]), round(time.time() * 1000)
    reader = source.SourceReader(connector, 0, ["east"], {0: 0} if event == "rollback" else {}, OWNED)
    if event == "handover":
        reader.accept_handover(reader.export_handover(OWNED))
    elif event == "backlog":
        run_epoch(reader, 1)
        clock = SimpleNamespace(time=time.time, thread_time=time.thread_time, monotonic=lambda: time.monotonic() + 20)
        monkeypatch.setattr(source, "time", clock)
        run_epoch(reader, 2)
    connector.partitions["east"] += [(0, now_ms - 60_000, None)] * 1100 + [(0, now_ms - 1000, None)]
    times_ms = [time_ms for epoch in range(3, 7) for time_ms in run_epoch(reader, epoch, ceiling_ms=2 * now_ms)[0]]
    assert len(times_ms) == (1100 if event == "start" else 1101)


@pytest.mark.parametrize("fault", ["rollback", "handover"])
@pytest.mark.parametrize(("caught_up_s", "expected_count"), [(0, 1100), (20, 1101)])
def test_first_backlog_continues_after_a_fault_unless_it_had_ended(monkeypatch, fault, caught_up_s, expected_count):
    clock = SimpleNamespace(time=time.time, thread_time=time.thread_time, monotonic=lambda: 0)
    for module in series_times, source:
        monkeypatch.setattr(module, "time", clock)
    connector, now_ms = SeriesSource(["east"]), round(time.time() * 1000)
    clock.time, record = lambda: now_ms / 1000, (0, now_ms - 300_000, None)
    connector.partitions["east"].append(record)
    reader, states = source.SourceReader(connector, 0, ["east"], {}, OWNED), {}
    for epoch in (1, 2):
        run_epoch(reader, epoch, ceiling_ms=2 * now_ms)
        states |= reader.take_states()
        clock.monotonic = lambda: caught_up_s
    if fault == "rollback":
        reader = source.SourceReader(connector, 0, ["east"], {0: 1}, OWNED, states)
    else:
        reader.accept_handover(reader.export_handover(OWNED))
    connector.partitions["east"] += [record] * 1100 + [(0, now_ms - 1000, None)]
    times_ms = [time_ms for epoch in range(3, 7) for time_ms in run_epoch(reader, epoch, ceiling_ms=2 * now_ms)[0]]
    assert len(times_ms) == expected_count


def run_shared_epoch(readers, epoch):
    """Return the epoch's event times and its in-band watermark. Only the first of readers discovers partitions."""
    for reader in readers:
        reader.start_epoch(epoch, 1000, IdleRule())
        reader.discover_partitions(is_primary=reader is readers[0])
    combined = combine_proposals([reader.propose_cut(has_in_band_watermarks=True) for reader in readers])
    for reader in readers:
        reader.record_proposals(combined)
    horizon = find_ceiling_horizon([each.find_crossings(combined, {"window": 10**9}) for each in readers], combined.end)
    batches = [reader.cut_epoch(combined.apply_confirmations([horizon])).records for reader in readers]
    _, watermarks_ms = in_band._combine_readers([reader.build_steps("events") for reader in readers])
    times_ms = [time_ms for records in batches if records for time_ms in records.batch.times_ms.tolist()]
    return sorted(times_ms), watermarks_ms["events"][-1]


@pytest.mark.parametrize("masks", [[OWNED], [~OWNED, OWNED]], ids=["one reader", "primary without partitions"])
def test_new_partition_holds_the_watermark_beside_a_partition_that_is_ahead(monkeypatch, masks):
    monkeypatch.setattr(source, "DISCOVERY_INTERVAL_S", 0)
    connector = SeriesSource(["east", "ahead"])
    readers = [source.SourceReader(connector, 0, ["east", "ahead"], {}, mask) for mask in masks]
    for epoch in range(1, 11):
        connector.partitions["east"].append((0, epoch * 100, None))
        connector.partitions["ahead"].append((0, 5000 + epoch * 100, None))
        if epoch >= 5:
            connector.partitions.setdefault("west", []).append((0, epoch * 100, None))
        for reader, mask in zip(readers, masks, strict=True) if epoch == 7 else ():
            reader.add_partitions(["west"], mask, first_epoch=9)
        _, watermark_ms = run_shared_epoch(readers, epoch)
        assert watermark_ms < 500 if 5 <= epoch < 9 else watermark_ms == epoch * 100


def test_no_record_of_a_backlog_overtakes_the_watermark_that_a_new_partition_holds(monkeypatch):
    monkeypatch.setattr(source, "DISCOVERY_INTERVAL_S", 0)
    connector = SeriesSource(["dense", "sparse"])
    for name, step_ms in ("dense", 1), ("sparse", 10):
        connector.partitions[name] = [(0, time_ms, None) for time_ms in range(10, 20_000, step_ms)]
    readers = [source.SourceReader(connector, 0, ["dense", "sparse"], {}, OWNED)]
    run_shared_epoch(readers, 1)
    run_shared_epoch(readers, 2)
    connector.partitions["west"] = [(0, 20_000, None)]
    for epoch in range(3, 20):
        times_ms, watermark_ms = run_shared_epoch(readers, epoch)
        assert not times_ms or watermark_ms > times_ms[-1] - 10
