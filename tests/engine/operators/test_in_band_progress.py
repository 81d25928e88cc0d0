"""Sources with in-band watermarks deliver timely records, unless results that precede them can fire."""

import numpy as np
import pytest

from streamscale.engine.operators import source
from streamscale.engine.operators.source_cut import combine_proposals, find_ceiling_horizon
from streamscale.engine.protocol import IdleRule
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
