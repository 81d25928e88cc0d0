import pytest

from tests.submission.test_key_edits import EVENT, MAP, WINDOW, list_changed_operators


@pytest.mark.xfail(
    reason="A value that differs at each load counts as a key change", strict=True, raises=AssertionError
)
def test_unchanged_file_keeps_a_key_from_window_state():
    code = "LOAD_ID = os.urandom(16).hex()\n" + WINDOW.format("lambda w, s: {'id': s, 'load_id': LOAD_ID}")
    assert list_changed_operators(code, "1", "1") == []


@pytest.mark.xfail(reason="A class's `get` or `update` widens the key comparison", strict=True, raises=AssertionError)
def test_unrelated_class_leaves_a_dictionary_update_transparent():
    code = EVENT + " def update(self, size): self.size = size\ndef f(r):\n r.update(fee=EDIT)\n return r" + MAP
    assert list_changed_operators(code, "1", "2") == []


@pytest.mark.xfail(reason="Some indirect key changes keep their state", strict=True, raises=AssertionError)
def test_order_of_a_dictionary_in_a_local_container_is_compared():
    code = "T = dict.fromkeys(EDIT)\ndef f(r):\n x = {}\n x[0] = T\n return dict(zip(x[0], r['row']))" + MAP
    assert list_changed_operators(code, "['id', 'n']", "['n', 'id']") == ["sum"]
