"""The watermark passes no record that was read after the last partition listing began."""

import pytest

from streamscale.engine.operators import source_listings
from streamscale.engine.operators.source import SourceReader
from tests.engine.operators.test_in_band_progress import OWNED, run_shared_epoch
from tests.support.watermark_job import SeriesSource, WatermarkJob


class CachingSource(SeriesSource):
    """While listing is set, a discovery returns it: the start time and the names of an earlier listing."""

    listing = None

    def list_partitions(self):
        return self.listing[1] if self.listing else super().list_partitions()

    def get_listing_time_s(self):
        return self.listing[0] if self.listing else None


@pytest.fixture
def job(monkeypatch):
    job = WatermarkJob(monkeypatch, {"events": CachingSource(["east"])})
    assert job.run_epochs(10, east=0) == 10
    job.sources["events"].listing = 10.5, ["east"]
    return job


def test_overdue_listing_holds_the_merge_briefly_and_the_watermark_until_it_completes(job):
    assert job.run_epochs(10, east=0) <= 10
    assert job.reached_times_s == [10]
    assert job.run_epochs(10, east=0) <= 10
    assert job.reached_times_s == [30]
    job.sources["events"].listing = None
    assert job.run_epochs(1, east=0) == 31


@pytest.mark.parametrize("fault", [None, "roll_back", "hand_over"])
def test_partition_that_was_added_during_an_overdue_listing_holds_the_watermark(job, fault):
    source = job.sources["events"]
    source.partitions["west"] = [(0, 11_000, None)]
    job.run_epochs(15, east=0)
    if fault:
        getattr(job, fault)()
    assert job.run_epochs(15, east=0) <= 10
    source.listing = None
    assert job.run_epochs(5, east=0) == 11
    assert job.run_epochs(12, east=0, west=0) == job.time_s


def test_watermark_advances_if_every_listing_is_slow(job):
    for _ in range(30):
        job.sources["events"].listing = job.time_s - 0.5, ["east"]
        job.run_epochs(1, east=0)
    assert 37 <= job.get_watermark_s() < 40
    for _ in range(5):
        job.sources["events"].listing = job.time_s - 0.5, ["east"]
        job.run_epochs(1)
    assert job.get_watermark_s() == 40


def test_overdue_listing_holds_the_watermark_of_a_source_that_trails_another(monkeypatch):
    job = WatermarkJob(monkeypatch, {"events": CachingSource(["east"]), "prices": SeriesSource(["prices"])})
    job.advance_time(60)
    assert job.run_epochs(10, east=60, prices=0) == 10
    job.sources["events"].listing = 70.5, ["east"]
    assert job.run_epochs(30, east=60, prices=0) == 10
    job.sources["events"].listing = None
    assert job.run_epochs(1, east=60, prices=0) == 41


def test_overdue_listing_holds_an_in_band_watermark(monkeypatch):
    monkeypatch.setattr(source_listings, "_MAX_MERGE_WAIT_S", 0)
    source = CachingSource(["east"])
    readers, watermarks_ms = [SourceReader(source, 0, ["east"], {}, OWNED)], []
    for epoch in range(1, 11):
        source.listing = (0, ["east"]) if 5 <= epoch < 10 else None
        source.partitions["east"].append((0, epoch * 100, None))
        watermarks_ms.append(run_shared_epoch(readers, epoch)[1])
    assert (max(watermarks_ms[:-1]), watermarks_ms[-1]) == (400, 1000)
