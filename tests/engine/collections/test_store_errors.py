import pytest

from streamscale import ListState
from streamscale.engine.state.access import StateAccess
from streamscale.engine.state.lent_values import LenderError
from streamscale.storage.base import CorruptObjectError
from tests.engine.operators.test_keyed_state import run_checkpoint
from tests.engine.operators.test_operators import define_job
from tests.support.workers import WorkerFailedError


@pytest.mark.usefixtures("small_pages")
@pytest.mark.parametrize("error", [CorruptObjectError("unreadable"), LenderError("lender", "unreadable")])
def test_bare_except_in_a_function_does_not_hide_a_failed_read(start_workers, monkeypatch, error):
    def read_element(count, context):
        context.state.extend(range(count))
        try:
            element = context.state[50]
        except:  # noqa: E722
            element = None
        yield element

    def fail_read(*_):
        raise error

    job = define_job([("a", 0, 100), ("a", 0, 0)], lambda s: s.process("state", read_element, state=ListState[int]))
    run_checkpoint(harness := start_workers(job, 1), 1)
    monkeypatch.setattr(StateAccess, "read_value", fail_read)
    with pytest.raises(WorkerFailedError, match="unreadable"):
        harness.checkpoint()
