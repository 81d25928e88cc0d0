"""When the poll of an idle job asks for an epoch."""

from streamscale.engine.worker.polls import has_new_input
from tests.support.source_job import SourceJob
from tests.support.watermark_job import SeriesSource


def test_jump_that_time_has_confirmed_needs_an_epoch(monkeypatch):
    monkeypatch.setattr("streamscale.engine.event_time.series_times.CONFIRMATION_TIMEOUT_S", 600)
    times_ms = {"east": [*range(1, 30), 600_000]}
    source = SeriesSource(times_ms, idle_timeout_s=600)
    source.partitions["east"] = [(0, each, each) for each in times_ms["east"]]
    job = SourceJob(lambda: source, times_ms)
    while job.offsets.get(0, 0) < 30:
        job.run_epoch()
    (reader,) = job.readers
    (series,) = reader._times.series_times.values()
    assert job.get_watermark_ms() < 600_000 and not has_new_input(reader)
    series._read_at_s -= 3600
    assert has_new_input(reader)
    job.run_epoch()
    assert job.get_watermark_ms() == 600_000 and not has_new_input(reader)
