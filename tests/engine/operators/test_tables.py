"""Tables and lookups, against a plain reference."""

import random
from collections import defaultdict

import pytest

from streamscale import Job
from streamscale.connectors import JsonLinesSource
from streamscale.engine.exchange import relay
from streamscale.engine.operators import tables
from streamscale.errors import InvalidInputError
from streamscale.submission.key_signatures import build_job_graph
from streamscale.testing import start_job
from tests.support.event_traffic import MAX_DELAY_S, generate_rows
from tests.support.stored_keys import describe_stored_key
from tests.support.tracked_run import TrackedRun
from tests.support.workers import BoundedListSource, ListSource


def find_row(changes, key, time_ms):
    versions = [row for other, changed_ms, row in changes if other == key and changed_ms <= time_ms]
    return versions[-1] if versions else None


@pytest.mark.parametrize("seed", range(4))
def test_output_equals_the_reference_through_rescales_shifts_and_crashes(start_workers, monkeypatch, seed):
    if seed % 2:
        monkeypatch.setattr(relay, "MIN_RELAYED_WORKER_COUNT", 2)
        monkeypatch.setattr(relay, "RECEIVERS_PER_RELAY", 1)
    rows, generator = generate_rows(seed, 600), random.Random(seed)
    times_ms = sorted({time_ms for _, time_ms, _ in rows[::6]})
    changes = [(generator.randrange(12), each, generator.choice([None, each, each])) for each in times_ms]

    def build_job():
        job = Job("job", key_groups=16)
        events = job.source("events", BoundedListSource(rows, MAX_DELAY_S))
        versions, latest = (
            job.table("versions", BoundedListSource(changes)),
            job.table("latest", ListSource({"0": changes})),
        )
        events.rebalance().lookup("as-of", versions, result=lambda record, row: (record, row)).sink("as-of-output")
        events.lookup("now", latest, result=lambda record, row: (record, row)).sink("now-output")
        return job

    output = TrackedRun(start_workers(build_job, range(1, 4), seed), [5, 20]).run_until_drained()
    for name, offset_ms in (("as-of", 0), ("now", 10**9)):
        expected = defaultdict(set)
        for key, time_ms, record in rows:
            expected[key].add((record, find_row(changes, key, time_ms + offset_ms)))
        assert {key: sorted(each) for key, each in output[f"{name}-output"].items()} == {
            key: sorted(each) for key, each in expected.items()
        }


@pytest.mark.parametrize("seed", range(2))
def test_changes_reach_every_worker_and_hold_back_no_record(start_workers, seed):
    changes, records, generator, expected = [], [], random.Random(seed), defaultdict(list)

    def build_job():
        job = Job("job", key_groups=16)
        table = job.table("table", ListSource({"0": changes}))
        job.source("events", ListSource({"0": records})).key_by().lookup("rows", table, result=lambda _, row: row).sink(
            "out"
        )
        return job

    run = TrackedRun(start_workers(build_job, range(1, 4), seed), [1000])
    run.commit_checkpoint()
    for step in range(20):
        changes += [(generator.randrange(8), 0, generator.choice([None, step])) for _ in range(3)]
        records += [(key, 0, None) for key in range(8)]
        for key in range(8):
            expected[key].append(find_row(changes, key, 0))
        generator.choice([run.inject_event, run.inject_shift, run.commit_checkpoint])()
        run.commit_checkpoint()
        assert run.harness.output["out"] == expected


def define_lookup(time=None, on_error="fail", **options):
    job = Job("job")
    table = job.table("prices", JsonLinesSource("unused", time=time, time_format="s"), key="item", **options)
    orders = job.source("orders", JsonLinesSource("unused", time="at", time_format="s"))
    orders.lookup("price", table, key="item", result=lambda _, row: row and row.pop("price"), on_error=on_error).sink(
        "out"
    )
    return job


def look_up(run, item, *times_s):
    run.send("orders", [{"item": item, "at": time_s} for time_s in times_s])
    return run.read_output("out")


def test_deleted_row_is_absent_and_result_cannot_change_a_row():
    run = start_job(define_lookup(is_deleted=lambda row: row["price"] is None))
    run.send("prices", [{"item": 7, "price": 1}, {"item": 7, "price": 2}])
    assert look_up(run, 7, 1, 2) == [2, 2] and look_up(run, "7", 1) == [2]
    assert describe_stored_key(run, "prices-rows", "7") == [{"key": "7", "state": {"item": 7, "price": 2}}]
    run.send("prices", [{"item": 7, "price": None}])
    assert look_up(run, 7, 3) == [None]


def test_record_before_the_history_is_an_error():
    run = start_job(define_lookup("at", "dead_letter", history_s=100))
    run.advance_processing_time(10**6)
    run.send("prices", [{"item": "a", "price": time_s, "at": time_s} for time_s in (20, 10, 150)])
    assert look_up(run, "a", 19, 20, 149, 150) == [20, 20, 150]
    assert [time_ms for time_ms, _ in describe_stored_key(run, "prices-rows", "a")[0]["state"]] == [20_000, 150_000]
    (letter,) = run.read_dead_letters()
    assert "no longer has the row of key 'a' at 19000 ms" in letter.reason


def test_size_counts_only_live_rows_and_is_limited(monkeypatch):
    monkeypatch.setattr(tables, "MAX_TABLE_BYTES", 10_000)
    run = start_job(define_lookup("at", history_s=5, is_deleted=lambda row: "price" not in row))
    run.advance_processing_time(10**6)
    for time_s in range(0, 600, 3):
        run.send(
            "prices",
            [{"item": item, "price": 1, "at": time_s} for item in ("a", time_s)] + [{"item": time_s - 3, "at": time_s}],
        )
    with pytest.raises(ValueError, match=r"table 'prices' has grown to .* the limit is 10,000"):
        run.send("prices", [{"item": item, "price": 1, "at": 600} for item in range(100)])


def test_invalid_table_is_refused():
    with pytest.raises(InvalidInputError, match="has history_s, but its source has no time option"):
        define_lookup(history_s=5)
    stream = Job("job").source("orders", ListSource({}))
    with pytest.raises(InvalidInputError, match="expected a table of this job"):
        stream.lookup("lookup", stream, result=max)


def test_changed_key_of_a_table_is_detected():
    def describe_key(key):
        (job := Job("job")).table("table", ListSource({}), key=key)
        return build_job_graph(job).operators_by_name["table-rows"].keys

    assert describe_key("item") and describe_key("item") == describe_key("item") != describe_key("code")
    assert describe_key(lambda row: row["a"] + 1) != describe_key(lambda row: row["a"] + 2)


def test_lookup_changes_only_the_keys_that_read_its_row():
    def describe_key(field, has_lookup):
        job = Job("job")
        table, stream = job.table("table", ListSource({}), key="item"), job.source("orders", ListSource({}))
        if has_lookup:
            stream = stream.lookup("price", table, result=lambda order, row: {"item": order["item"], "price": row})
        stream.key_by(field).process("below", print, state=int)
        graph = build_job_graph(job)
        assert not graph.list_undescribed_keys()
        return [each[1:] for each in graph.operators_by_name["below"].keys]

    assert describe_key("item", True) == describe_key("item", False)
    assert describe_key("price", True) != describe_key("price", False)


def test_streams_wait_while_a_new_table_may_have_more_rows_but_never_later(start_workers):
    blocked, records = {"0": "its end is not known yet"}, [(1, 0, None)]

    class BlockedSource(ListSource):
        def get_blocked_partitions(self):
            return blocked

    def build_job():
        table = (job := Job("job", key_groups=16)).table("table", BlockedSource({"0": [(1, 0, "row")]}))
        job.source("events", ListSource({"0": records})).lookup("rows", table, result=lambda _, row: row).sink("out")
        return job

    run = TrackedRun(start_workers(build_job, 1), [1000])
    for _ in range(3):
        run.commit_checkpoint()
    assert not run.harness.output
    blocked.clear()
    for _ in range(2):
        run.commit_checkpoint()
    blocked["0"] = "its leader is unavailable"
    records.append((1, 0, None))
    run.restart_attempt()
    run.commit_checkpoint()
    assert run.harness.output["out"] == {1: ["row", "row"]}
