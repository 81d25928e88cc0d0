from functools import partial
from operator import itemgetter

import pytest

from streamscale import Job
from streamscale.cluster.controller.compatibility import find_data_losses
from streamscale.connectors import JsonLinesSource
from streamscale.engine.key_signatures import describe_key
from streamscale.engine.program import load_job
from streamscale.engine.protocol import JobProgram

FIELD = "viewer"


def get_field(name, record):
    """A docstring is not part of the signature."""
    return record[name]


def build_selector(name):
    return lambda record: record[name]


def test_equivalent_selectors_of_one_field_are_equal():
    selectors = ["viewer", itemgetter("viewer"), lambda r: r["viewer"], lambda r: r.viewer, lambda r: r[FIELD]]
    selectors += [build_selector("viewer"), partial(get_field, "viewer"), lambda r: get_field("viewer", r)]
    assert set(map(describe_key, selectors)) == {"field 'viewer'"}


def test_different_selectors_differ_and_show_no_constant():
    selectors = [None, "a", build_selector("b"), lambda r: str(r["a"]), lambda r: r["a"].lower()]
    selectors += [lambda r: r["a"] % 10, lambda r: r["a"] % 20, lambda r: r["a"] // 10, lambda r: r["a"] + "secret"]
    signatures = set(map(describe_key, selectors))
    assert len(signatures) == len(selectors)
    assert "secret" not in str(signatures)


@pytest.mark.parametrize(
    ("definition", "selector"),
    [
        ("SETTINGS = {'key': FIELD, 'limit': LIMIT}", "lambda r: r[SETTINGS['key']]"),
        ("class Settings: key, limit = FIELD, LIMIT", "lambda r: r[Settings.key]"),
        ("settings = types.SimpleNamespace(key=FIELD, limit=LIMIT)", "lambda r: r[settings.key]"),
        ("PATTERN = re.compile(FIELD)", "lambda r: PATTERN.search(r['url'])[0]"),
        ("ACCOUNTS = {'device-1': FIELD}", "lambda r: ACCOUNTS[r['device']]"),
        ("NAMES = {'x', 'y', FIELD}", "lambda r: int(r['name'] in NAMES)"),
        ("from helpers import get_key", "lambda r: get_key(r)"),
        ("import helpers", "lambda r: helpers.get_key(r)"),
        ("", "lambda r: r[streamscale.get_context().parameters['key']]"),
        ("class Key(types.SimpleNamespace):\n def __call__(self, r): return r[self.name]", "Key(name=FIELD, n=LIMIT)"),
    ],
)
def test_signature_follows_only_the_settings_and_helpers_that_the_function_uses(definition, selector):
    def load_graph(field, limit):
        code = f"""
import re, types, streamscale.connectors
FIELD, LIMIT = {field!r}, {limit}
{definition}
job = streamscale.Job("job")
job.source("events", streamscale.connectors.JsonLinesSource("input", key={selector})).process("sum", print, state=int)
"""
        files = {"helpers.py": f"LIMIT = {limit}\ndef get_key(record): return record[{field!r}]".encode()}
        return load_job(
            JobProgram("job.py", code, {"key": field, "limit": str(limit)}, files=files, dropped_state=())
        ).build_graph()

    graph = load_graph("viewer", 1)
    assert [loss.kind for loss in find_data_losses(graph, load_graph("title", 1))] == ["key"]
    assert list(find_data_losses(graph, load_graph("viewer", 2))) == []


def build_graph(source_key, rekey=None, second_key=None):
    job = Job("job")
    stream = job.source("events", JsonLinesSource("input", key=source_key)).map("parse", dict).key_by(rekey)
    if second_key:
        stream = stream.union(job.source("other", JsonLinesSource("other", key=second_key)))
    stream.process("first", print, state=int).process("second", print, state=int)
    return job.build_graph()


def test_key_change_reaches_every_stateful_operator_until_the_next_key_by():
    def list_changed_operators(*keys):
        return [loss.operator for loss in find_data_losses(build_graph("viewer"), build_graph(*keys))]

    assert list_changed_operators("title") == list_changed_operators("viewer", "title") == ["first", "second"]
    assert list_changed_operators("title", "viewer") == list_changed_operators("viewer", None, "account") == []
