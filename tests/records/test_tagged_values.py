import pytest

from streamscale.records.tagged_values import decode_tagged, encode_tagged

RECORD_COUNT = 3000


@pytest.mark.parametrize("index", [0, RECORD_COUNT - 1025, RECORD_COUNT - 1024, RECORD_COUNT - 1])
@pytest.mark.parametrize("record", [(1, 2), {"items": [{"pair": (1, 2)}]}, {frozenset([1]): 0}, [bytearray(1)]])
def test_one_tagged_value_among_many_plain_records_keeps_its_type(index, record):
    records = [{"id": number, "items": [number]} for number in range(RECORD_COUNT)]
    records[index] = record
    assert repr(decode_tagged(encode_tagged(records))) == repr(records)
