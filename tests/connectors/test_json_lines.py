import json
import random
import time
from typing import TypedDict

import pytest

from streamscale import OffsetRange
from streamscale.api.connectors import Position
from streamscale.connectors import JsonLinesSource
from streamscale.connectors.record_parsing import MAX_RECORD_BYTES
from streamscale.errors import InvalidInputError
from tests.support.source_job import SourceJob

NAME = "events.jsonl"


def acquire_partition(source):
    (partition,) = source.list_partitions()
    source.acquire_partitions({partition: Position(None, b"")})
    return partition


def list_file_names(source):
    return [partition.rpartition("@")[0] for partition in source.list_partitions()]


def read_to_end(source):
    partition = acquire_partition(source)
    return source.read([OffsetRange(partition, 0, *source.get_end_offsets([partition]))])


def read_content(directory, content, **options):
    (directory / NAME).write_bytes(content)
    return read_to_end(JsonLinesSource(directory, **options))


def test_partitions_are_the_visible_json_lines_files(tmp_path):
    for name in ["b.jsonl", "A.NDJSON", "._b.jsonl", "b.jsonl.tmp", "c.log"]:
        (tmp_path / name).write_text("{}\n")
    (tmp_path / "half-written.jsonl").write_text("{")
    (tmp_path / "directory.jsonl").mkdir()
    assert list_file_names(JsonLinesSource(tmp_path)) == ["A.NDJSON", "b.jsonl"]
    assert list_file_names(JsonLinesSource(tmp_path, pattern="*.log")) == ["c.log"]


@pytest.mark.parametrize("newline", ["\n", "\r\n", "\r"])
@pytest.mark.parametrize("seed", range(5))
def test_each_line_is_read_once_wherever_writes_and_ranges_end(tmp_path, seed, newline):
    generator = random.Random(seed)
    expected = [{"id": index, "text": "Å\u2028" * generator.randrange(30)} for index in range(200)]
    content = "".join(json.dumps(record, ensure_ascii=False) + newline for record in expected).encode()
    source, records, offset = JsonLinesSource(tmp_path, key="id"), [], 0
    with open(tmp_path / NAME, "wb", buffering=0) as file:
        file.write(content[: content.index(newline.encode()) + 1])
        partition = acquire_partition(source)
        while offset < len(content):
            file.write(content[file.tell() : file.tell() + generator.randrange(200)])
            (end,) = source.get_end_offsets([partition])
            assert end == max(content.rfind(last_byte, 0, file.tell()) for last_byte in b"}\r\n") + 1
            result = source.read([OffsetRange(partition, offset, generator.randint(offset, end))])
            assert not result.dead_letters
            records += result.batch.to_records()
            (offset,) = result.next_offsets
    assert records == expected


def test_byte_order_mark_crlf_and_blank_lines_are_accepted(tmp_path):
    result = read_content(tmp_path, b'\xef\xbb\xbf{"id": 1}\r\n\r\n  \n {"id": "a"} \r\n', key="id")
    assert (result.batch.keys.tolist(), result.offsets.tolist(), result.dead_letters) == ([1, "a"], [0, 19], [])


def test_whole_last_record_needs_no_newline(tmp_path):
    job = SourceJob(lambda: JsonLinesSource(tmp_path))
    (tmp_path / NAME).write_bytes(b'{"id": 1}')
    assert job.read_records() == [{"id": 1}]
    (tmp_path / NAME).write_bytes(b'{"id": 1}\r\n{"id": 2}\r\n{"id": {}')
    assert (job.read_records(), job.dead_letters) == ([{"id": 2}], [])


def test_json_array_without_a_newline_is_a_dead_letter(tmp_path):
    (letter,) = read_content(tmp_path, b'[{"id": 1}, {"id": 2}]').dead_letters
    assert "got `array`" in letter.reason


def test_utf_16_is_named_in_the_dead_letters(tmp_path):
    letters = read_content(tmp_path, '{"id": 1}\n{"id": 2}\n'.encode("utf-16")).dead_letters
    assert ["UTF-16" in letter.reason for letter in letters] == [True, True]


def test_file_given_as_the_directory_is_refused(tmp_path):
    (tmp_path / NAME).touch()
    with pytest.raises(InvalidInputError, match=f"pass its directory and pattern='{NAME}'"):
        JsonLinesSource(tmp_path / NAME)


MALFORMED_LINES = {
    "truncated": b'{"id": 1',
    "Expected `object`": b"[1]",
    "UTF-8": b'{"id": "\xff", "at": 1}',
    "key field 'id' is missing": b'{"at": 1}',
    "no NaN": b'{"id": 1, "at": 1, "n": NaN}',
    "the key is None": b'{"id": null, "at": 1}',
    "signed 64-bit": b'{"id": 9223372036854775808, "at": 1}',
    "does not match time_format": b'{"id": 1, "at": true}',
    "in the future": b'{"id": 1, "at": 1700000000000}',
    "before 1970": b'{"id": 1, "at": -1e308}',
    "nested more than": b'{"id": 1, "at": 1, "n": ' + b"[" * 200 + b"]" * 200 + b"}",
    "levels deep": b'{"n": ' + b"[" * 100_000,
    "exceeds the limit": b'{"id": 1, "at": 1}' + b" " * 3 * MAX_RECORD_BYTES + b"x",
}


@pytest.mark.parametrize("reason", MALFORMED_LINES)
def test_malformed_line_becomes_a_dead_letter(tmp_path, reason):
    valid = b'{"id": 1, "at": 1}\n'
    result = read_content(
        tmp_path, valid + MALFORMED_LINES[reason] + b"\n" + valid, key="id", time="at", time_format="s"
    )
    (letter,) = result.dead_letters
    assert (len(result.batch), letter.partition, letter.offset) == (2, NAME, len(valid))
    assert reason in letter.reason


def test_schema_mismatch_names_the_field(tmp_path):
    class Event(TypedDict):
        amount: int

    result = read_content(tmp_path, b'{"amount": "3"}\n{"amount": 3, "extra": 1}\n', schema=Event)
    assert result.batch.to_records() == [{"amount": 3, "extra": 1}]
    assert "$.amount" in result.dead_letters[0].reason


@pytest.mark.parametrize(
    ("time_format", "value"),
    [
        ("iso", "2023-11-14T22:13:20.001Z"),
        ("iso", "2023-11-14 23:13:20.001999+01:00"),
        ("iso", "2023-11-14T22:13:20.001"),
        ("s", 1700000000.001),
        ("ms", "1700000000001"),
        ("ns", 1700000000001999999),
    ],
)
def test_time_formats(tmp_path, time_format, value):
    result = read_content(tmp_path, json.dumps({"at": value}).encode() + b"\n", time="at", time_format=time_format)
    assert result.batch.times_ms.tolist() == [1700000000001]


def test_defaults_are_the_file_name_and_the_read_time(tmp_path):
    start_ms = int(time.time() * 1000)
    batch = read_content(tmp_path, b"{}\n").batch
    assert batch.keys.tolist() == [NAME]
    assert batch.times_ms[0] >= start_ms


def test_time_unit_is_never_guessed(tmp_path):
    with pytest.raises(InvalidInputError, match="time_format"):
        JsonLinesSource(tmp_path, time="at")


def test_missing_directory_is_not_a_deleted_file(tmp_path):
    with pytest.raises(NotADirectoryError, match="unmounted"):
        SourceJob(lambda: JsonLinesSource(tmp_path / "unmounted"), [f"{NAME}@0"], {0: 0}).run_epoch()


def test_error_of_a_key_function_gives_a_dead_letter(tmp_path):
    result = read_content(
        tmp_path, b'{"id": "A"}\n{"id": null}\n{"id": "B"}\n', key=lambda record: record["id"].lower()
    )
    assert (result.batch.keys.tolist(), [letter.offset for letter in result.dead_letters]) == (["a", "b"], [12])


def test_integer_of_more_than_64_bits_is_kept(tmp_path):
    assert read_content(tmp_path, b'{"n": %d}\n' % (10**30 + 1)).batch.to_records() == [{"n": 10**30 + 1}]


def test_oversized_line_is_one_dead_letter_before_its_newline_arrives(tmp_path):
    with open(tmp_path / NAME, "wb", buffering=0) as file:
        file.write(b'{"id": 1}\n[' + b" " * 2 * MAX_RECORD_BYTES)
        job = SourceJob(lambda: JsonLinesSource(tmp_path))
        assert (job.read_records(), len(job.dead_letters)) == ([{"id": 1}], 1)
        file.write(b'{"id": 2}\n{"id": 3}\n')
    assert (job.read_records(), len(job.dead_letters)) == ([{"id": 3}], 1)
