import os

import pytest

from streamscale.connectors import JsonLinesSource
from tests.connectors.test_rewind_plan import find_terms_after_adding_a_source, list_kept_terms


@pytest.mark.xfail(reason="A rewind can keep output that is all computed again", strict=True, raises=AssertionError)
def test_rewind_withdraws_output_if_the_rotated_file_was_never_read(tmp_path, monkeypatch):
    """The lost term began at 3000. The file was rotated before the job's first submission in that term."""
    (tmp_path / "a.jsonl.1").write_text("{}\n")
    os.utime(tmp_path / "a.jsonl.1", (2000, 2000))
    assert list_kept_terms(monkeypatch, JsonLinesSource(tmp_path), 4500) == []


@pytest.mark.xfail(reason="A rewind can keep output that is all computed again", strict=True, raises=AssertionError)
def test_rewind_withdraws_output_of_a_sink_that_was_added_with_its_source(object_store, tmp_path, monkeypatch):
    """Every lost version fed the sink from "added", which the store does not show."""
    sources = {"added": JsonLinesSource(tmp_path)}
    assert find_terms_after_adding_a_source(object_store, monkeypatch, sources, ["events", "added"]) == []
