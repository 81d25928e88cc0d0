import pytest

from streamscale.engine.collections import elements, lists, pages, tree


@pytest.fixture
def small_pages(monkeypatch):
    """Limits so low that a few dozen elements reach every size-dependent path."""
    monkeypatch.setattr(tree, "MAX_PAGE_BYTES", 64)
    monkeypatch.setattr(lists, "MAX_TAIL_BYTES", 150)
    monkeypatch.setattr(lists, "_MAX_CALL_TAIL_COUNT", 30)
    monkeypatch.setattr(pages, "MAX_CACHED_BYTES", 20_000)
    monkeypatch.setattr(elements, "MAX_DECODED_BYTES", 1000)
