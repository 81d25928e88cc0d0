"""Only the watermark fires a timer or releases a sorted record."""

import random
from itertools import pairwise

import pytest

from tests.engine.worker.test_in_band_order import start_run
from tests.engine.worker.test_total_order import MergedSource
from tests.support.workers import WorkerFailedError

pytestmark = pytest.mark.usefixtures("immediate_confirmation")
SESSION_GAP_MS = 6000


def add_click(_click, context):
    context.state = sorted([*(context.state or []), context.time_ms])
    set_session_timer(context)


def count_first_session(times_ms):
    gaps_ms = [later - earlier for earlier, later in pairwise(times_ms)]
    return next((index for index, gap_ms in enumerate(gaps_ms, 1) if gap_ms >= SESSION_GAP_MS), len(times_ms))


def set_session_timer(context):
    times_ms = context.state
    context.timer_ms = times_ms[count_first_session(times_ms) - 1] + SESSION_GAP_MS if times_ms else None


def close_session(context):
    yield (count := count_first_session(context.state))
    context.state = context.state[count:] or None
    set_session_timer(context)


def add_sessions(stream):
    return stream.process("sessions", add_click, state=list[int], on_timer=close_session)


def close_sessions(run, partitions, time_ms):
    for rows in partitions.values():
        rows.append(("other", time_ms, None))
    run.run_until_unchanged()
    return run.harness.output["output"]["a"]


@pytest.mark.parametrize("is_flushed", [False, True])
def test_stalled_partition_splits_no_session(start_workers, is_flushed):
    partitions = {"east": [("a", 1000, None)], "west": [("other", 1000, None)]}
    run = start_run(start_workers, partitions, add_sessions)
    for time_ms in range(2000, 14_000, 1000):
        if not is_flushed or time_ms == 2000:
            run.run_until_unchanged()
        partitions["east"].append(("a" if time_ms == 13_000 else "other", time_ms, None))
    run.run_until_unchanged()
    partitions["west"] += [("a", 5000, None), ("a", 9000, None)]
    assert close_sessions(run, partitions, 20_000) == [4]


@pytest.mark.parametrize("seed", range(3))
def test_sessions_do_not_depend_on_the_lags_of_partitions(start_workers, seed):
    generator, time_ms, unwritten, times_ms = random.Random(seed), 1000, {name: [] for name in "pqr"}, []
    for _ in range(60):
        times_ms.append(time_ms := time_ms + generator.choice([500, 2000, 7000]))
        owner = generator.choice("pqr")
        for name, rows in unwritten.items():
            rows.append(("a" if name == owner else "other", time_ms, None))
    partitions = {name: [rows.pop(0)] for name, rows in unwritten.items()}
    run = start_run(start_workers, partitions, add_sessions)
    while any(unwritten.values()):
        name, count = generator.choice("pqr"), generator.randrange(1, 6)
        partitions[name] += unwritten[name][:count]
        del unwritten[name][:count]
        run.commit_checkpoint()
    expected = []
    while times_ms:
        expected.append(count_first_session(times_ms))
        del times_ms[: expected[-1]]
    assert close_sessions(run, partitions, time_ms + SESSION_GAP_MS) == expected


@pytest.mark.parametrize("sorts_first", [True, False])
def test_sorted_records_keep_their_order_under_a_new_key(start_workers, monkeypatch, sorts_first):
    def add_operators(stream):
        if sorts_first:
            return stream.sort_by_time("sort").key_by(lambda _: "all")
        return stream.key_by(lambda _: "all").sort_by_time("sort")

    monkeypatch.setattr(MergedSource, "max_delay_s", 1)
    rows = [(f"user {index * index // 7 % 20}", 1000 + index * 20, index) for index in range(100)]
    run = start_run(start_workers, {name: rows[start::3] for start, name in enumerate("pqr")}, add_operators)
    run.run_until_unchanged()
    assert run.harness.output["output"]["all"][:48] == list(range(48))


@pytest.mark.parametrize("catalog_time_ms", [1000, 99_000])
def test_record_that_a_silent_partition_holds_in_a_sort_counts_as_delayed(start_workers, catalog_time_ms):
    partitions = {"catalog": [("a", catalog_time_ms, "row")], "events": [("a", 100_000, "first")]}
    run = start_run(start_workers, partitions, lambda stream: stream.sort_by_time("sort"))
    run.run_until_unchanged()
    assert run.get_hold_delay_s(1000) == 0
    partitions["events"].append(("a", 120_000, "second"))
    run.run_until_unchanged()
    assert (run.get_hold_delay_s(3), run.get_hold_delay_s(1000)) == (3, 20)
    partitions["catalog"].append(("a", 121_000, "row"))
    run.run_until_unchanged()
    assert run.get_hold_delay_s(1000) == 0


@pytest.mark.parametrize("on_error", ["fail", "dead_letter"])
def test_assigned_event_time_fails_the_job(start_workers, on_error):
    def move_record(record, context):
        context.time_ms += 1000
        yield record

    def add_operator(stream):
        return stream.process("move", move_record, state=int, on_error=on_error)

    run = start_run(start_workers, {"p": [("a", 1000, 1)]}, add_operator)
    with pytest.raises(WorkerFailedError, match=r"assigned context\.time_ms, which is read-only"):
        run.run_until_unchanged()
