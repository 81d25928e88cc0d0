import pytest

from streamscale.engine.sources.operator import SourceReader
from streamscale.graph.watermark import NO_WATERMARK_MS
from tests.engine.operators.test_in_band_progress import OWNED, run_epoch
from tests.support.watermark_job import SeriesSource


@pytest.mark.xfail(reason="A silent partition or a fast clock can reorder results", strict=True, raises=AssertionError)
def test_first_epoch_stops_at_the_ceiling_if_its_first_record_is_out_of_order():
    connector = SeriesSource(["east"], max_delay_s=1)
    connector.partitions["east"] = [(0, time_ms, None) for time_ms in [10_500, *range(10_000, 40_000, 10)]]
    times_ms, _ = run_epoch(SourceReader(connector, 0, ["east"], {}, OWNED), 1, NO_WATERMARK_MS)
    assert max(times_ms, default=0) <= 11_000
