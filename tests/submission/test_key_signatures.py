from functools import partial
from operator import itemgetter

import pytest

from streamscale import Job
from streamscale.cluster.controller.compatibility import find_data_losses
from streamscale.connectors import JsonLinesSource
from streamscale.protocol.worker import JobProgram
from streamscale.submission.key_signatures import build_job_graph, describe_key
from streamscale.submission.program import load_job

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
        program = JobProgram("job.py", code, {"key": field, "limit": str(limit)}, files=files, dropped_state=())
        return build_job_graph(load_job(program))

    graph = load_graph("viewer", 1)
    assert [loss.kind for loss in find_data_losses(graph, load_graph("title", 1))] == ["key"]
    assert list(find_data_losses(graph, load_graph("viewer", 2))) == []


def build_graph(source_key, rekey=None, second_key=None):
    job = Job("job")
    stream = job.source("events", JsonLinesSource("input", key=source_key)).map("parse", dict).key_by(rekey)
    if second_key:
        stream = stream.union(job.source("other", JsonLinesSource("other", key=second_key)))
    stream.process("first", print, state=int).process("second", print, state=int)
    return build_job_graph(job)


def test_key_change_reaches_every_stateful_operator_until_the_next_key_by():
    def list_changed_operators(*keys):
        return [loss.operator for loss in find_data_losses(build_graph("viewer"), build_graph(*keys))]

    assert list_changed_operators("title") == list_changed_operators("viewer", "title") == ["first", "second"]
    assert list_changed_operators("title", "viewer") == list_changed_operators("viewer", None, "account") == []


def load_keyed_graph(definition, operators, **constants):
    code = f"""
import dataclasses, functools, streamscale.connectors
{definition}
job = streamscale.Job("job")
job.source("events", streamscale.connectors.JsonLinesSource("input")){operators}.process("sum", print, state=int)
"""
    for name, value in constants.items():
        code = code.replace(name, repr(value))
    return build_job_graph(load_job(JobProgram("job.py", code, {}, dropped_state=())))


PARSE = ".map('parse', parse).key_by('id')"


@pytest.mark.parametrize(
    ("definition", "operators"),
    [
        ("parse = lambda r: {'id': r[FIELD], 'limit': LIMIT}", PARSE),
        ("parse = lambda r: dict(r, limit=LIMIT, id=r[FIELD])", PARSE),
        ("def parse(r):\n r['id'] = r.get(FIELD)\n r['limit'] = LIMIT\n return r", PARSE),
        ("async def parse(r):\n a, b = r[FIELD], LIMIT\n c = a.lower()\n return {'id': c, 'limit': b}", PARSE),
        ("KEY = 'id'\ndef build(r): return {KEY: r[FIELD], 'limit': LIMIT}\ndef parse(r): return build(r)", PARSE),
        ("def build(n, r): return {'id': r[FIELD], 'limit': n}\nparse = functools.partial(build, LIMIT)", PARSE),
        (
            "Event = dataclasses.make_dataclass('Event', ['limit', 'id'])",
            ".map('parse', lambda r: Event(LIMIT, r[FIELD])).key_by(lambda event: event.id)",
        ),
        ("", ".map('parse', lambda r: (r[FIELD], LIMIT)).key_by(lambda pair: pair[0])"),
        ("", ".flat_map('split', lambda r: [(word, LIMIT) for word in r[FIELD].split()]).key_by(lambda p: p[0])"),
        ("", ".flat_map('a', lambda r: r[FIELD].split()).filter('b', lambda w: len(w) > LIMIT).key_by(lambda w: w)"),
        ("", ".map('a', lambda r: {'x': r[FIELD], 'n': LIMIT}).map('b', lambda r: {'id': r['x']}).key_by('id')"),
        ("def emit(r, context): yield {'id': r[FIELD], 'n': LIMIT}", ".process('a', emit, state=int).key_by('id')"),
    ],
)
def test_earlier_operator_changes_the_key_only_through_its_fields(definition, operators):
    graph = load_keyed_graph(definition, operators, FIELD="viewer", LIMIT=1)
    losses = find_data_losses(graph, load_keyed_graph(definition, operators, FIELD="title", LIMIT=1))
    assert [(loss.kind, loss.operator) for loss in losses] == [("key", "sum")]
    assert list(find_data_losses(graph, load_keyed_graph(definition, operators, FIELD="viewer", LIMIT=2))) == []


def test_operator_that_copies_the_key_field_changes_no_key():
    graph = load_keyed_graph("def parse(r): return {'id': r['id'], 'size': r['size'] * 8}", PARSE)
    assert list(find_data_losses(load_keyed_graph("", ".key_by('id')"), graph)) == []
