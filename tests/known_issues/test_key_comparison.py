import pytest

from tests.submission.test_key_edits import EVENT, MAP, list_changed_operators


@pytest.mark.xfail(reason="A class's `get` or `update` widens the key comparison", strict=True, raises=AssertionError)
def test_unrelated_class_leaves_a_dictionary_update_transparent():
    code = EVENT + " def update(self, size): self.size = size\ndef f(r):\n r.update(fee=EDIT)\n return r" + MAP
    assert list_changed_operators(code, "1", "2") == []
