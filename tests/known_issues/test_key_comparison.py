import pytest

from tests.engine.test_key_edits import WINDOW, list_changed_operators


@pytest.mark.xfail(
    reason="A value that differs at each load counts as a key change", strict=True, raises=AssertionError
)
def test_unchanged_file_keeps_a_key_from_window_state():
    code = "LOAD_ID = os.urandom(16).hex()\n" + WINDOW.format("lambda w, s: {'id': s, 'load_id': LOAD_ID}")
    assert list_changed_operators(code, "1", "1") == []
