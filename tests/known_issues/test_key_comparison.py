import pytest

from tests.engine.test_key_edits import KEY, WINDOW, list_changed_operators

SCHEMA_PROPERTY = """
@dataclasses.dataclass
class Event:
    id: int
    key = property(lambda self: self.id % EDIT)
stream = job.source("typed", JsonLinesSource("input", schema=Event)).key_by(lambda event: event.key)"""


@pytest.mark.xfail(reason="Some indirect key changes keep their state", strict=True, raises=AssertionError)
@pytest.mark.parametrize(
    ("code", "old", "new"),
    [
        (SCHEMA_PROPERTY, "2", "3"),
        ("from EDIT import basename\nf = lambda r: basename(r['a'])" + KEY, "posixpath", "ntpath"),
    ],
    ids=["schema_property", "library_function"],
)
def test_indirect_key_change_is_detected(code, old, new):
    assert list_changed_operators(code, old, new) == ["sum"]


@pytest.mark.xfail(
    reason="A value that differs at each load counts as a key change", strict=True, raises=AssertionError
)
def test_unchanged_file_keeps_a_key_from_window_state():
    code = "LOAD_ID = os.urandom(16).hex()\n" + WINDOW.format("lambda w, s: {'id': s, 'load_id': LOAD_ID}")
    assert list_changed_operators(code, "1", "1") == []
