"""Batch methods treat every field name alike, and return records that are independent of each other."""

from enum import Enum, StrEnum
from http import HTTPStatus

import msgspec
import pytest

from streamscale.records import repeated_objects
from streamscale.records.batch import Batch, build_keys
from streamscale.records.encoding import decode_batch, encode_batch


def test_field_named_record_is_an_ordinary_field():
    batch = Batch.from_records([0, 1], 0, [{"id": 0, "record": "a"}, {"id": 1, "record": "b"}])
    assert batch.take(batch["record"] == "b").to_records() == [{"id": 1, "record": "b"}]
    assert batch.with_columns(record=[7, 8]).to_records() == [{"id": 0, "record": 7}, {"id": 1, "record": 8}]
    assert decode_batch(encode_batch(batch.select("record"))).to_records() == [{"record": "a"}, {"record": "b"}]


def test_column_named_record_has_the_records_in_output_format_2():
    stored = msgspec.msgpack.decode(encode_batch(Batch.from_records([0], 0, [{"id": 0}]).with_columns(count=[1])))
    content = msgspec.msgpack.encode(stored | {"version": 2, "names": ["record", "count"]})
    assert decode_batch(content).to_records() == [{"id": 0, "count": 1}]


@pytest.mark.parametrize("multiply", [lambda batch: batch.repeat([0, 2]), lambda batch: batch.take([1, -1])])
def test_copies_of_a_record_share_no_object(multiply):
    batch = Batch.from_records([0, 1], 0, [{"items": []}, {"items": [1]}]).with_columns(tags=[{}, {}])
    first, second = multiply(batch).to_records()
    first["items"].append(2)
    first["tags"]["a"] = 1
    assert second == {"items": [1], "tags": {}}


def test_fractional_repeat_count_is_refused():
    with pytest.raises(ValueError, match="counts"):
        Batch.from_columns([0], 0).repeat([1.5])


def test_repeated_records_are_copied_only_if_they_are_kept(monkeypatch):
    copied_values = []
    monkeypatch.setattr(repeated_objects, "copy_value", lambda value: copied_values.append(value) or value)
    repeated = Batch.from_records([0], 0, [{"id": 7, "samples": [1, 2]}]).repeat(2).with_columns(sample=[1, 2])
    assert repeated.select("id", "sample").to_records() == [{"id": 7, "sample": 1}, {"id": 7, "sample": 2}]
    assert copied_values == []


def test_field_of_a_repeated_record_is_copied():
    first, second = Batch.from_records([0], 0, [{"tags": {}}]).repeat(2).select("tags").to_records()
    assert first["tags"] is not second["tags"]


def test_record_names_the_records_themselves_if_they_have_no_fields():
    batch = Batch.from_records([0], 0, [2**40])
    assert batch.with_columns(record=batch["record"] ** 2).select("record").to_records() == [2**80]


def test_key_of_a_str_or_int_subclass_becomes_its_base_value():
    keys = [StrEnum("Region", ["EU"]).EU, Enum("Plan", {"FREE": "free"}, type=str).FREE, HTTPStatus.OK]
    assert repr(build_keys(keys).tolist()) == "['eu', 'free', 200]"
    with pytest.raises(TypeError, match="type bool"):
        build_keys([*keys, True])
