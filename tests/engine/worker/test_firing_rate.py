import random

from streamscale.engine.worker import executor, origins
from streamscale.engine.worker.firing_rate import FiringRate
from tests.engine.worker.test_in_band_order import start_run


def test_timers_that_a_backlog_postpones_do_not_count_as_due(start_workers, monkeypatch):
    def postpone_timer(value, context):
        context.timer_ms = context.time_ms + 9000
        return ()

    def record_counts(operator, epoch, step, max_part_bytes):
        output = origins.fire_due(operator, epoch, step, max_part_bytes)
        due_count = epoch.meter.counters[step.operator_index].due_count
        counts.append((step.fired_count, due_count - epoch.get_origin_report("timers").backlog_count))
        return output

    def add_timers(stream):
        return stream.union(stream.process("timers", postpone_timer, state=int, on_timer=lambda context: [1]))

    counts = []
    monkeypatch.setattr(executor, "fire_due", record_counts)
    records = [(index % 300, 1000 + index * 10, 0) for index in range(1800)]
    partitions = {"p": records[:300]}
    (run := start_run(start_workers, partitions, add_timers)).run_until_unchanged()
    partitions["p"] += records[300:]
    run.run_until_unchanged()
    assert set(counts) == {(0, 0)}


def test_all_timers_count_if_none_is_postponed():
    rate, generator = FiringRate(), random.Random(0)
    for index in range(1000):
        rate.add_epoch(sum(generator.random() < 0.02 for _ in range(200)), advance_ms=200)
        assert index < 10 or rate.estimate_fired_count(200, span_ms=10_000) == 200


def test_burst_counts_from_its_first_epoch_until_it_ends():
    rate = FiringRate()
    rate.add_epoch(0, advance_ms=3_600_000)
    rate.add_epoch(100, advance_ms=50)
    assert rate.estimate_fired_count(8000, span_ms=4000) == 8000
    rate.add_epoch(10, advance_ms=1000)
    assert rate.estimate_fired_count(8000, span_ms=4000) < 400
