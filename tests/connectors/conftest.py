import pytest

from streamscale import get_context


@pytest.fixture(autouse=True)
def isolate_variables(monkeypatch):
    monkeypatch.setattr(get_context(), "variables", {})
