"""State whose dictionary keys are instances stays readable when its encoding is not reproduced."""

from dataclasses import make_dataclass

import pytest

from streamscale.engine.operators.value_codec import ValueCodec
from tests.records.test_values import Item


@pytest.mark.parametrize("total", [1.5, 1], ids=["typed", "tagged"])
@pytest.mark.parametrize(("key_type", "key"), [(Item, Item(1.0)), (tuple[int, Item], (1, Item(1.0)))])
def test_added_field_keeps_a_dictionary_with_instance_keys(key_type, key, total):
    fields = [("totals", list[dict[key_type, float]])]
    old_type, new_type = make_dataclass("State", fields), make_dataclass("State", [*fields, ("added", int, 7)])
    contents = ValueCodec(old_type).encode_values([old_type([{key: total}])])
    assert repr(ValueCodec(new_type).decode_values(contents)) == repr([new_type([{key: total}])])
