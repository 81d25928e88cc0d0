"""When silent partitions and sources stop holding a watermark back, with real readers and one epoch per second."""

import numpy as np
import pytest

from streamscale.checkpoint.shard_state import CommittedJob
from streamscale.cluster.coordinator.watermarks import WatermarkTracker
from streamscale.engine.connectors.event_clock import EventClock
from streamscale.engine.operators import series_times
from streamscale.engine.operators.source import SourceReader
from streamscale.engine.operators.source_cut import combine_proposals
from streamscale.engine.protocol import EpochDone, StartEpoch
from streamscale.graph.spec import Edge, JobGraph, OperatorSpec
from tests.support.workers import ListSource

LAYOUTS = {"one source": {"events": ["east", "west"]}, "two sources": {"events": ["east"], "catalog": ["west"]}}


class MergedSource(ListSource):
    merges_by_event_time = True


class WindowJob:
    """Its partitions have one record at 1 s, and an idle timeout of 30 s."""

    def __init__(self, layout):
        self._records = {name: [(0, 1000, None)] for names in layout.values() for name in names}
        self._readers = {
            source: SourceReader(
                MergedSource({name: self._records[name] for name in names}), 0, names, {}, np.ones(1, bool)
            )
            for source, names in layout.items()
        }
        window = OperatorSpec("count", "window", tuple(Edge(source, "hash") for source in layout))
        graph = JobGraph((*(OperatorSpec(source, "source") for source in layout), window), 1)
        self.tracker, self.time_s = WatermarkTracker(graph, CommittedJob()), 0

    def append_record(self, partition, time_s):
        self._records[partition].append((0, time_s * 1000, None))

    def run_epochs(self, epoch_count, **lags_s):
        """Append a record to each partition in lags_s in each epoch. Return the window's watermark in seconds."""
        for _ in range(epoch_count):
            self.time_s += 1
            for partition, lag_s in lags_s.items():
                self.append_record(partition, self.time_s - lag_s)
            start, total = StartEpoch(1, self.time_s, 1, True, self._plan_epoch()), EpochDone(1, self.time_s)
            for source, reader in self._readers.items():
                reader.start_epoch(self.time_s, 1000, self.tracker.get_idle_rules()[source])
            combined = combine_proposals([reader.propose_cut() for reader in self._readers.values()])
            for source, reader in self._readers.items():
                reader.cut_epoch(combined)
                total.source_times[source], total.due_ranges = reader.report_time(), {"count": []}
            self.tracker.add_report(start, total, self.time_s)
        return self._plan_epoch()["count"].input_ms / 1000

    def _plan_epoch(self):
        return self.tracker.plan_epoch(lambda _: 100, self.time_s)


@pytest.fixture(params=LAYOUTS)
def job(request, monkeypatch):
    monkeypatch.setattr(series_times, "CONFIRMATION_TIMEOUT_S", 0.0)
    job = WindowJob(LAYOUTS[request.param])
    monkeypatch.setattr(EventClock, "get_time_ms", lambda _: 10**7 + job.time_s * 1000)
    job.run_epochs(1)
    return job


def test_silent_partition_holds_the_watermark_until_its_timeout_and_is_named(job):
    assert (job.run_epochs(9, east=0, west=0), job.tracker.describe_delays()) == (10, [])
    assert job.run_epochs(29, east=0) == 10
    (sentence,) = job.tracker.describe_delays()
    assert "holds back the watermark of 'count' by 29 s: its partition 'west'" in sentence
    assert (job.run_epochs(5, east=0), job.tracker.describe_delays()) == (job.time_s, [])


@pytest.mark.parametrize("outage_s", [20, 40, 600])
@pytest.mark.parametrize("lag_s", [0, 10, 50])
def test_idle_timeouts_start_when_the_first_partition_resumes(job, outage_s, lag_s):
    job.run_epochs(60, east=0, west=lag_s)
    watermark_s = job.run_epochs(2, east=0)
    assert job.run_epochs(outage_s) == job.run_epochs(25, east=0) == watermark_s
    assert job.run_epochs(10, east=0) == job.time_s


@pytest.mark.parametrize("interval_s", [20, 100])
def test_partition_becomes_idle_beside_a_sparse_one(job, interval_s):
    for _ in range(3):
        job.run_epochs(interval_s)
        watermark_s = job.run_epochs(1, east=0)
    assert watermark_s == job.time_s


@pytest.mark.parametrize("end_s", [11, 5000])
def test_input_ends_at_the_latest_time_if_a_partition_had_stopped_before(job, end_s):
    job.append_record("east", end_s)
    assert (job.run_epochs(30), job.run_epochs(5)) == (1, end_s)


def test_partition_that_stopped_shortly_before_an_outage_holds_the_watermark_after_it(job):
    job.run_epochs(10, east=0)
    assert job.run_epochs(100) == job.run_epochs(15, east=0) == 11


def test_producer_whose_clock_is_ahead_makes_no_partition_idle_during_an_outage(job, monkeypatch):
    monkeypatch.setattr(EventClock, "get_time_ms", lambda _: job.time_s * 1000)
    watermark_s = job.run_epochs(10, east=-300, west=0)
    assert job.run_epochs(200) == watermark_s
