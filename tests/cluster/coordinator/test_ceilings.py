from streamscale.cluster.coordinator.ceilings import FiringCeiling
from streamscale.engine.protocol import DueRange, EpochWatermark
from streamscale.graph.watermark import Watermark


def add_report(ceiling, time_ms, input_ms, ranges, fired_count):
    reported = EpochWatermark(current=Watermark(time_ms), input_ms=input_ms)
    ceiling.add_report(EpochWatermark(), reported, ranges, fired_count)


def test_timer_ceiling_advances_after_many_timers_of_one_time():
    ceiling = FiringCeiling(0, EpochWatermark(current=Watermark(999)))
    add_report(ceiling, 1000, 5000, [DueRange(900, 4000, 1)], fired_count=10_000)
    assert ceiling.plan_epoch(10, is_firing=False) > Watermark(1000)


def test_window_closes_without_a_report_only_after_a_small_one():
    ceiling = FiringCeiling(1000, EpochWatermark(current=Watermark(1500)))
    add_report(ceiling, 1500, 1500, [DueRange(2000, 2000, 1)], fired_count=0)
    assert ceiling.plan_epoch(10, is_firing=False) == Watermark(1999)
    add_report(ceiling, 2500, 2500, [], fired_count=15)
    assert ceiling.plan_epoch(10, is_firing=False) == Watermark(4999)
    add_report(ceiling, 3500, 3500, [], fired_count=100)
    assert ceiling.plan_epoch(10, is_firing=False) == Watermark(3999)
