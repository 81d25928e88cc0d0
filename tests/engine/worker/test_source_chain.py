"""Decoding in slices, and only the fields that are read, gives the output and the dead letters of a plain read."""

import json
import random
import time
from operator import itemgetter

import pytest

from streamscale import Job
from streamscale.checkpoint.references import DEAD_LETTER_OUTPUT
from streamscale.connectors import JsonLinesSource
from streamscale.engine.worker import source_chain
from streamscale.engine.worker.plan import list_chain_indexes
from streamscale.engine.worker.progress import read_current_operator
from tests.support.workers import WorkerFailedError

MALFORMED_LINES = [
    b"[1]",
    b'{"user": "a", "ts": 1',
    b'{"user": "a", "ts": 1, "size": 1, "unread": "\xff"}',
    b'{"user": "a", "ts": 1, "size": 1, "unread": "\\ud800 "}',
    b'{"user": "a", "ts": 1, "size": 1e999}',
    b'{"user": "a", "ts": 1, "size": 1, "unread": ' + b"[" * 100 + b"]" * 100 + b"}",
]


class PlainSource(JsonLinesSource):
    """A job's own subclass is always read whole."""


@pytest.fixture(autouse=True)
def use_small_slices(monkeypatch):
    monkeypatch.setattr(source_chain, "_SLICE_BYTES", 3000)


def write_input(directory, seed):
    generator = random.Random(seed)
    directory.mkdir()
    for partition in range(3):
        events = [
            {"user": f"é{generator.randrange(9)}", "ts": index, "size": generator.randrange(50), "größe": partition}
            | {"unread": '"]' + "[" * 200, "device": {"tags": [index]}}
            for index in range(150)
        ]
        lines = [json.dumps(event, ensure_ascii=generator.random() < 0.5).encode() for event in events]
        for line in MALFORMED_LINES:
            lines.insert(generator.randrange(1, len(lines)), line)
        (directory / f"{partition}.jsonl").write_bytes(b"\r\n".join([*lines, b""]))


def add_projection(stream):
    large = stream.filter("large", lambda event: event["size"] > 9)
    return large.map("view", lambda event: [event["user"], event["device"], event.get("absent"), "ts" in event])


def add_unusual_name(stream):
    return stream.map("view", lambda event: [event["user"], event["size"], event["größe"]])


def add_failing_functions(stream):
    kept = stream.filter("kept", lambda event: 9 // (event.pop("size") % 7), on_error="dead_letter")
    repeated = kept.flat_map("repeated", lambda event: [event] * (event["ts"] % 3))
    return repeated.map("view", lambda event: [event["user"], 1 // (event["ts"] % 5)], on_error="dead_letter")


def add_failing_expressions(stream):
    kept = stream.filter("kept", lambda event: 99 // (event["size"] - 7), on_error="dead_letter")
    return kept.map("view", lambda event: [event["user"], 1 // (event["size"] - 9)], on_error="dead_letter")


def append_tag(view, _context):
    view[1]["tags"].append(0)
    yield view


def add_changes_after_expression(stream):
    views = stream.map("view", lambda event: [event["user"], event["device"], (1, event["size"])]).key_by(itemgetter(0))
    return views.process("changed", append_tag, state=int)


def add_changes_after_repeated_field(stream):
    views = stream.map("view", lambda event: [event["user"], event["device"], event["device"], event["size"]]).key_by(
        itemgetter(0)
    )
    return views.process("changed", append_tag, state=int)


def add_changes_after_sharing_key_function(stream):
    def share_device(view):
        view.append(view[1])
        return view[0]

    views = stream.map("view", lambda event: [event["user"], event["device"], event["size"]]).key_by(share_device)
    return views.process("changed", append_tag, state=int)


def define_job(source_type, directory, add_operators, **options):
    def build_job():
        job = Job("job", key_groups=8)
        stream = add_operators(job.source("events", source_type(directory, **options)))
        stream.key_by(lambda view: view[0]).sink("output")
        return job

    return build_job


@pytest.mark.parametrize(
    ("add_operators", "seed", "options"),
    [
        *(
            (add_operators, *case)
            for add_operators in (add_projection, add_unusual_name, add_failing_functions)
            for case in enumerate([{}, {"key": "user"}, {"time": "ts", "time_format": "ms"}, {"schema": dict}])
        ),
        (add_failing_expressions, 0, {}),
        (add_changes_after_expression, 1, {}),
        (add_changes_after_repeated_field, 2, {}),
        (add_changes_after_sharing_key_function, 3, {}),
    ],
)
def test_chain_equals_a_plain_read(start_workers, tmp_path, add_operators, seed, options):
    write_input(directory := tmp_path / "input", seed)
    results = []
    for source_type, parallelism in ((PlainSource, 1), (JsonLinesSource, 1), (JsonLinesSource, 3)):
        build_job = define_job(source_type, directory, add_operators, **options)
        assert bool(list_chain_indexes(build_job(), 0)) == (source_type is JsonLinesSource)
        harness = start_workers(build_job, parallelism, seed)
        for _ in range(3):
            harness.checkpoint()
        letters = [
            (operator, letter["partition"], letter["offset"], letter["record"], letter["reason"])
            for operator, letters in harness.output[DEAD_LETTER_OUTPUT].items()
            for letter in letters
        ]
        results.append((harness.output["output"], sorted(letters, key=lambda letter: letter[:3])))
    assert results[0] == results[1] == results[2]
    assert sum(map(len, results[0][0].values())) > 100
    assert [letter[0] for letter in results[0][1]].count("events") == 3 * len(MALFORMED_LINES)


def test_each_operator_keeps_its_own_metrics(start_workers, tmp_path):
    write_input(directory := tmp_path / "input", 0)

    def add_operators(stream):
        return add_failing_functions(stream.filter("slow", lambda event: event["ts"] != 99 or not time.sleep(0.05)))

    counts = []
    for source_type in (PlainSource, JsonLinesSource):
        harness = start_workers(define_job(source_type, directory, add_operators), parallelism=1)
        harness.start_epoch(record_limit=1)  # The time of the first epoch is not measured.
        harness.checkpoint()
        metrics = harness.wait_for_metrics()
        assert metrics["slow"].busy_s + metrics["slow"].core_wait_s >= 0.1
        counts.append(
            {name: (each.records_in, each.records_out, each.dead_letter_count) for name, each in metrics.items()}
        )
    assert counts[0] == counts[1]


def test_mostly_malformed_partition_is_reported(start_workers, tmp_path):
    (tmp_path / "events.jsonl").write_text("".join(f"line {index}\n" for index in range(50)))
    harness = start_workers(define_job(JsonLinesSource, tmp_path, add_projection), parallelism=1)
    harness.checkpoint()
    assert "'events.jsonl': 100% of its recent records" in harness.wait_for_metrics()["events"].source_warning


def test_failure_names_its_operator_and_its_line(start_workers, tmp_path):
    (tmp_path / "events.jsonl").write_text("".join(f'{{"size": {size}}}\n' for size in range(399, 99, -1)))

    def add_operators(stream):
        return stream.filter("all", lambda event: True).map("ratio", lambda event: [1 // (event["size"] - 100)])

    harness = start_workers(define_job(JsonLinesSource, tmp_path, add_operators), parallelism=1)
    with pytest.raises(WorkerFailedError, match=r"offset 4186 of partition 'events.jsonl'.*operator 'ratio' raised"):
        harness.checkpoint()


def test_agent_can_read_which_operator_of_a_chain_runs(start_workers, tmp_path):
    (tmp_path / "events.jsonl").write_text('{"size": 1}\n')

    def read_operator(_record):
        return [read_current_operator(harness.directory / "state")]

    def add_operators(stream):
        return stream.filter("all", lambda event: True).map("reader", read_operator)

    harness = start_workers(define_job(JsonLinesSource, tmp_path, add_operators), parallelism=1)
    harness.checkpoint()
    assert harness.output["output"] == {"reader": [["reader"]]}
