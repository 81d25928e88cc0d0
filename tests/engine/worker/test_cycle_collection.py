import gc
import weakref

import pytest

from tests.engine.operators.test_operators import define_job
from tests.support.workers import WorkerFailedError


class Cycle:
    def __init__(self):
        self.reference = self


def allocate_past_threshold():
    return [Cycle() for _ in range(5000)]


def test_cyclic_garbage_is_collected_after_a_chain_of_operators_and_not_in_it(start_workers):
    references = []

    def is_garbage_alive(_record):
        allocate_past_threshold()
        return references[0]() is not None

    def add_operators(stream):
        return stream.map("create", lambda _: references.append(weakref.ref(Cycle()))).map("check", is_garbage_alive)

    harness = start_workers(define_job([("a", 0, 0)], add_operators), parallelism=1)
    harness.checkpoint()
    assert harness.output["output"] == {"a": [True]}
    assert not is_garbage_alive(None)


def test_exception_restores_the_thresholds(start_workers):
    thresholds = gc.get_threshold()
    with pytest.raises(WorkerFailedError):
        start_workers(define_job([("a", 0, 0)], lambda stream: stream.map("bad", len)), parallelism=1).checkpoint()
    assert gc.get_threshold() == thresholds
