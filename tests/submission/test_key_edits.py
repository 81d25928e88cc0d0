"""A key counts as changed unless it is shown to be the same. Each case is code with EDIT, and two texts for EDIT."""

import pytest

from streamscale.cluster.controller.compatibility import find_data_losses
from streamscale.protocol.worker import JobProgram
from streamscale.submission.key_signatures import build_job_graph
from streamscale.submission.program import create_import_directory, load_job

HEADER = """
import asyncio, collections, configparser, contextlib, dataclasses, datetime, decimal, enum, functools, json, logging
import os, struct, typing, zlib
import msgspec, numpy as np
from pathlib import Path
from streamscale import Batch, Job
from streamscale.connectors import JsonLinesSource, KafkaSource
job = Job("job")
source = job.source("events", JsonLinesSource("input", key="user"))
"""
KEY = "\nstream = source.key_by(f)"
MAP = "\nstream = source.map('parse', f).key_by('id')"
FLAT_MAP = MAP.replace(".map", ".flat_map")
PROCESS = "\nstream = source.process('first', f, state=int).key_by('id')"
BATCHES = MAP.replace(".map", ".map_batches")
WINDOW = "stream = source.window('first', size_s=1, state=int, add=lambda s, r: s + EDIT, result={}).key_by('id')"
EVENT = "@dataclasses.dataclass\nclass Event:\n id: int\n size: int = 0\n"
BY_ATTRIBUTE = "\nstream = source.map('parse', f).key_by(lambda event: event.id)"
BY_METHOD = BY_ATTRIBUTE.replace(".id", ".get_key()")
ITEM_LOOP = "def f(r):\n items = r['items']\n for {}: x['id'] = EDIT\n return items" + FLAT_MAP
HANDLER = "\ndef f(r):\n try: return g(r['a'])\n except Exception: return 0" + KEY
LOOKUP = "\nstream = source.map('parse', lambda r: {'id': T[r['a']]}, setup=g).key_by('id')"
WINDOW_STATE = """
stream = source.window('first', size_s=1, state=Event, add=lambda s, r: s.fold(r), result=lambda w, s: s.build_row())
stream = stream.key_by('id')"""
# EDIT is 1 and 2.
INDIRECT_CHANGES = [
    "def f(r):\n t = {}\n t['r'] = r\n t['r']['id'] = EDIT\n return r" + MAP,
    "def f(r):\n t = {}\n t.setdefault(r['a'], []).append(r)\n for x in t[0]: x['id'] = EDIT\n return r" + MAP,
    "g = lambda p: p.insert(0, EDIT)\ndef f(r):\n p = r['a'].split()\n g(p)\n return p[0]" + KEY,
    "def f(r, c): yield {'n': c.state.advance(EDIT), 'id': c.state.total}" + PROCESS,
    "def f(r, c):\n c.state = x = []\n x.append(EDIT)\n yield {'id': c.state[0]}" + PROCESS,
    "def g(c): c.state = EDIT\ndef f(r, c): yield {'id': c.state}" + PROCESS.replace("int", "int, on_timer=g"),
    ITEM_LOOP.format("i, x in enumerate(items)"),
    ITEM_LOOP.format("i, (x, n) in enumerate(zip(items, r['n']))"),
    ITEM_LOOP.format("x in sorted(items, key=len)"),
    ITEM_LOOP.format("x in items[1:]"),
    ITEM_LOOP.format("x in [y for y in items if y]"),
    ITEM_LOOP.format("x in collections.deque(items)"),
    "def f(r):\n alias = r or {}\n alias['id'] = EDIT\n return r" + MAP,
    "def f(r):\n match r:\n  case {'a': x}: x['id'] = EDIT\n return r['a']" + MAP,
    "def g(x):\n if x > EDIT: raise ValueError\n return x" + HANDLER,
    "def h(x): assert x > EDIT\ndef g(x):\n h(x)\n return x" + HANDLER,
    "def f(r):\n k = 0\n with contextlib.suppress(KeyError):\n  x = r[EDIT]\n  k = 1\n return k" + KEY,
    "class E(enum.Enum):\n A = 0\n def g(self): return EDIT\nT = [E.A]\nf = lambda r: T[r['a']].g()" + KEY,
    "T = {}\ndef g(x): T[x] = EDIT\ndef f(r):\n g(r['a'])\n return T[r['a']]" + KEY,
    "T = {}\ndef g(x): T[0] = x\ndef f(r):\n g(EDIT)\n return T[r['a']]" + KEY,
    "T = {}\ndef g(): T.update(a=EDIT)" + LOOKUP,
    "def g():\n global T\n T = [EDIT]" + LOOKUP,
    "def f(r):\n p = iter(r['a'])\n if r['n'] > EDIT: x = next(p)\n return next(p)" + KEY,
    "def g(r): r['id'] = EDIT\nasync def f(r):\n await asyncio.wait_for(asyncio.to_thread(g, r), 1)\n return r" + MAP,
    "def g(r): r['id'] = EDIT\nT = [g]\ndef f(r):\n r['n'] = T[r['a']](r)\n return r" + MAP,
    "@np.vectorize\ndef g(x): return x % EDIT\nf = lambda b: b.with_columns(id=g(b['a']))" + BATCHES,
    "@functools.singledispatch\ndef f(r): return 0\n@f.register\ndef g(r: dict): return EDIT" + KEY,
    "S = struct.Struct('EDITs')\nf = lambda r: S.unpack_from(r['a'])[0]" + KEY,
]

CHANGES = [
    *((code, "1", "2") for code in INDIRECT_CHANGES),
    ("C = configparser.ConfigParser()\nC['s'] = {'a': EDIT}\nf = lambda r: C['s'][r['a']].lower()" + KEY, "1", "2"),
    ("f = lambda r: {'id': r[EDIT], 'n': os.environ[r['n']].strip()}" + MAP, "'a'", "'b'"),
    ("f = lambda r: (x := r['a'] % EDIT) and x" + KEY, "2", "3"),
    ("f = lambda r: int(r['a'].startswith(('x', EDIT)))" + KEY, "'y'", "'z'"),
    ("def f(r):\n h = zlib.compressobj()\n h.update(r[EDIT])\n return h.flush()" + KEY, "'a'", "'b'"),
    ("def f(r):\n EDIT = r['a'].split()\n return a" + KEY, "a, b", "b, a"),
    ("def f(r):\n for EDIT in r['a']: return a" + KEY, "a, b", "b, a"),
    ("def g(a, b): return a - b\nf = lambda r: g(EDIT)" + KEY, "a=r['a'], b=r['b']", "b=r['a'], a=r['b']"),
    ("def g(a, b): return a - b\nf = lambda r: g(EDIT)" + KEY, "r['a'], 1", "1, r['a']"),
    ("def g(a, b): return a - b\nf = lambda r: g(EDIT)" + KEY, "r['a'], r['b']", "r['b'], r['a']"),
    ("RULES = dict.fromkeys(EDIT)\nf = lambda r: next(x for x in RULES if x in r['a'])" + KEY, "'ab'", "'ba'"),
    ("from EDIT import log\nf = lambda r: str(log(r['a']))" + KEY, "math", "cmath"),
    ("f = lambda r: int(np.EDIT(r['a']))" + KEY, "floor", "ceil"),
    ("f = lambda r: int(np.EDIT(r['a']))" + KEY, "argmax", "argmin"),
    ("f = lambda r: getattr(r['a'], 'b', r.get('c', EDIT))" + KEY, "0", "1"),
    (
        "class A:\n def g(self, r): return r[EDIT]\nclass B(A):\n def g(self, r): return super().g(r)\nf = B().g" + KEY,
        "0",
        "1",
    ),
    ("def f(r):\n out = {}\n out[EDIT] = r['a']\n return r | out" + MAP, "'id'", "'n'"),
    ("def f(r):\n for x in r['a']:\n  if x > EDIT: break\n yield {'id': x}" + FLAT_MAP, "1", "2"),
    ("def f(r):\n yield {'id': 1}\n if r['n'] > EDIT: yield {'id': 2}" + FLAT_MAP, "1", "2"),
    ("f = lambda b: b.with_columns(id=np.arange(9).take(b[EDIT]))" + BATCHES, "'a'", "'b'"),
    ("def f(b):\n b['id'][b['n'] > EDIT] = 0\n return b" + BATCHES, "1", "2"),
    ("f = lambda r: r['code'][EDIT]" + KEY, ":2", "2:"),
    ("f = lambda r: EDIT" + KEY, "r['user']", "f\"{r['user']}\""),
    ("f = lambda r: EDIT" + KEY, "r['user']", "'user'"),
    ("f = lambda r: r['user'] EDIT r['device']" + KEY, "or", "and"),
    ("f = lambda r: EDIT r['user']" + KEY, "", "-"),
    ("f = lambda r: int(r['user'] EDIT None)" + KEY, "is", "is not"),
    ("f = lambda r: r['url'].split(EDIT='/')[0]" + KEY, "sep", "maxsplit"),
    ("f = lambda r: r.get('user', EDIT)" + KEY, "1", "True"),
    ("f = lambda r: r['path'][EDIT]" + KEY, "-1", "-2"),
    ("def f(r):\n a, b = r['a'], r['b']\n return EDIT" + KEY, "a + b", "b + a"),
    ("def f(r):\n if r['n'] > EDIT: return 0\n return 1" + KEY, "1", "2"),
    ("def f(r):\n for x in r['a']:\n  if x > EDIT: break\n return x" + KEY, "1", "2"),
    ("def f(r):\n for x in r['a']:\n  if x > EDIT: return x\n raise KeyError" + KEY, "1", "2"),
    ("def f(r):\n try: return r['a']\n except EDIT: return 0" + KEY, "KeyError", "TypeError"),
    ("def f(r):\n try: EDIT(r['a'])\n except ValueError: return 0\n return 1" + KEY, "int", "float"),
    ("def f(r):\n match r:\n  case {'a': EDIT}: pass\n  case _: return 1\n return 2" + KEY, "1", "2"),
    ("def f(r, n=EDIT):\n n += 1\n return r['a'] % n" + KEY, "1", "2"),
    ("def f(r): return f(r['parent']) if 'parent' in r else r[EDIT]" + KEY, "'a'", "'b'"),
    ("def f(r):\n def g(x): return x % EDIT\n return g(r['a'])" + KEY, "2", "3"),
    ("f = lambda r: next(x for x in r['a'] if x > EDIT)" + KEY, "1", "2"),
    ("STEP = datetime.timedelta(hours=EDIT)\nf = lambda r: r['age'] // STEP" + KEY, "1", "2"),
    ("STEP = decimal.Decimal(EDIT)\nf = lambda r: int(r['a'] // STEP)" + KEY, "1", "2"),
    ("EDGES = np.arange(5000)\nEDGES[2500] = EDIT\nf = lambda r: EDGES.searchsorted(r['a'])" + KEY, "1", "2"),
    ("TABLE = {i: i for i in range(10_001)} | {10_001: EDIT}\nf = lambda r: TABLE[r['a']]" + KEY, "1", "2"),
    ("TABLE = {1: EDIT}\nf = lambda r: TABLE.get(r['a'], 0)" + KEY, "1", "2"),
    ("TABLE = {1: EDIT}\nf = lambda r: max(r['a'], key=TABLE.get)" + KEY, "1", "2"),
    ("class Kind(enum.Enum): A = EDIT\nf = lambda r: Kind[r['a']].value" + KEY, "1", "2"),
    ("class Id:\n def __init__(self, r): self.text = r[EDIT]\nf = lambda r: Id(r).text" + KEY, "'a'", "'b'"),
    ("@functools.cache\ndef g(x): return x % EDIT\nf = lambda r: g(r['a'])" + KEY, "2", "3"),
    ("def wrap(g): return lambda *a: g(*a)\n@wrap\ndef f(r): return r[EDIT]" + KEY, "'a'", "'b'"),
    ("def f(r):\n if r['kind'] EDIT 1: return r | {'id': r['a']}\n return r | {'id': r['b']}" + MAP, "==", "!="),
    ("def f(r):\n if r['n'] > EDIT: r['id'] = 0\n return r" + MAP, "1", "2"),
    ("def f(r):\n if r['n'] > EDIT: return r\n r['id'] = 0\n return r" + MAP, "1", "2"),
    ("def f(r):\n r['id'] EDIT 2\n return r" + MAP, "+=", "*="),
    ("def f(r):\n r.update(id=r[EDIT])\n return r" + MAP, "'a'", "'b'"),
    ("def f(r):\n r.setdefault('id', EDIT)\n return r" + MAP, "1", "2"),
    ("def f(r):\n alias = r\n alias['id'] = EDIT\n return r" + MAP, "1", "2"),
    ("def f(r):\n for name in r: r[name] = r[name].EDIT()\n return r" + MAP, "lower", "upper"),
    ("def g(r): r['id'] = r[EDIT]\ndef f(r):\n g(r)\n return r" + MAP, "'a'", "'b'"),
    ("def f(r):\n def g(): r['id'] = EDIT\n g()\n return r" + MAP, "1", "2"),
    ("def g(r): r['id'] = EDIT\nSTEPS = [g]\ndef f(r):\n for step in STEPS: step(r)\n return r" + MAP, "1", "2"),
    ("f = lambda r: {name: value.EDIT() for name, value in r.items()}" + MAP, "lower", "upper"),
    ("f = lambda r: dict(zip(EDIT, r['row']))" + MAP, "['id', 'n']", "['n', 'id']"),
    ("f = lambda r: r[EDIT]" + MAP, "'before'", "'after'"),
    ("f = lambda r: EDIT" + MAP, "{'id': 0, **r}", "{**r, 'id': 0}"),
    ("f = lambda r: {'id': EDIT}" + MAP, "r['id']", "r['parent']['id']"),
    (
        "stream = source.map('parse', lambda r: {'a': r['a'], EDIT}).key_by(lambda r: r.get('b', r['a']))",
        "",
        "'b': r['b']",
    ),
    ("stream = sourceEDIT.key_by(lambda r: r.get('b', 0))", "", ".map('parse', lambda r: {'a': 1})"),
    ("def f(r):\n for item in r['items']:\n  item['id'] = r[EDIT]\n return r['items']" + FLAT_MAP, "'a'", "'b'"),
    ("def f(r):\n for item in r[EDIT]: yield item" + FLAT_MAP, "'a'", "'b'"),
    ("def f(r):\n rows = []\n rows.append({'id': r[EDIT]})\n return rows" + FLAT_MAP, "'a'", "'b'"),
    ("def f(r, c):\n c.state = (c.state or 0) + EDIT\n yield {'id': c.state}" + PROCESS, "1", "2"),
    ("source = source.key_by(EDIT)\ndef f(r, c): yield {'id': c.key}" + PROCESS, "'a'", "'b'"),
    (WINDOW.format("lambda w, s: {'id': s}"), "1", "2"),
    (EVENT + " def __post_init__(self): self.id %= EDIT\nf = lambda r: Event(r['a'])" + BY_ATTRIBUTE, "2", "3"),
    (EVENT + " def get_key(self): return self.EDIT\nf = lambda r: Event(r['a'], r['b'])" + BY_METHOD, "id", "size"),
    ("class Event(msgspec.Struct):\n id: int = EDIT\nf = lambda r: Event(**r)" + BY_ATTRIBUTE, "1", "2"),
    ("class Event(msgspec.Struct):\n id: EDIT\nf = lambda r: msgspec.convert(r, Event)" + BY_ATTRIBUTE, "int", "str"),
    ("f = lambda b: b.with_columns(id=b['a'] % EDIT)" + BATCHES, "2", "3"),
    ("f = lambda b: b.with_records([{'id': r[EDIT]} for r in b.to_records()])" + BATCHES, "'a'", "'b'"),
    ("stream = source.map_batches('parse', lambda b: Batch.from_columns(b[EDIT], b.times_ms))", "'a'", "'b'"),
    ("stream = source.map('parse', lambda r: {'id': r[EDIT]}).key_batches_by(lambda b: b.columns['id'])", "'a'", "'b'"),
    ("stream = source.key_by(EDIT).map('copy', dict).key_batches_by(lambda b: b.keys % 8)", "'a'", "'b'"),
    ("stream = source.union(source.filter('sales', bool)EDIT)", ".key_by('seller')", ""),
    ("stream = source.union(source.filter('sales', bool).key_by(EDIT)).map('copy', dict)", "'seller'", "'user'"),
    ("a, b = EDIT\nstream = source.key_by(a).union(source.filter('sales', bool).key_by(b))", "'ab'", "'ba'"),
    (
        "stream = job.source('topic', KafkaSource('127.0.0.1:1', 't', key='id', decode=lambda b: {'id': b[EDIT]}))",
        "0",
        "1",
    ),
    ("A, B = EDIT\nf = lambda r: [{'id': r[A], 'side': 0}, {'id': r[B], 'side': 1}]" + FLAT_MAP, "'ab'", "'ba'"),
    ("TABLE = dict.fromkeys(EDIT)\nf = lambda r: list(TABLE).index(r['a'])" + KEY, "'ab'", "'ba'"),
    ("NAMES = dict.fromkeys(EDIT)\nf = lambda r: dict(zip(NAMES, r['row']))" + MAP, "['id', 'n']", "['n', 'id']"),
    ("T = dict.fromkeys(EDIT)\nf = lambda r: [*T.keys()][r['a']]" + KEY, "'ab'", "'ba'"),
    ("from EDIT import basename\nf = lambda r: basename(r['a'])" + KEY, "posixpath", "ntpath"),
    (
        EVENT + " def get(self, name): return EDIT\nf = lambda r: Event(1)" + BY_ATTRIBUTE.replace(".id", ".get('id')"),
        "1",
        "2",
    ),
    (
        EVENT
        + " def update(self, r): self.id = r[EDIT]\ndef f(r):\n e = Event(0)\n e.update(r)\n return e"
        + BY_ATTRIBUTE,
        "'a'",
        "'b'",
    ),
    (EVENT + " def copy(self): return Event(EDIT)\nf = lambda r: Event(0).copy()" + BY_ATTRIBUTE, "1", "2"),
    (EVENT + " def build_row(self): return {'id': self.EDIT}" + WINDOW_STATE, "id", "size"),
    (EVENT + " def fold(self, r): return Event(r[EDIT])" + WINDOW_STATE, "'a'", "'b'"),
    ("def f(r):\n r['id'] = r[EDIT]\n return True" + MAP.replace(".map", ".filter"), "'a'", "'b'"),
    ("f = lambda r: [{'id': r['a']}, {'id': r['b']}, {'id': r[EDIT]}]" + FLAT_MAP, "'a'", "'b'"),
    ("class F:\n def __call__(self, r): r['id'] = EDIT\nf = F()" + MAP.replace(".map", ".filter"), "1", "2"),
    ("T = {0: dict.fromkeys(EDIT)}\nf = lambda r: dict(zip(T[r['a']], r['row']))" + MAP, "['id', 'n']", "['n', 'id']"),
    ("T = dict.fromkeys(EDIT)\ndef f(r):\n v = T.keys()\n return ''.join(r[x] for x in v)" + KEY, "'ab'", "'ba'"),
    ("T = dict.fromkeys(EDIT)\ndef f(r):\n v = T\n return ''.join(r[x] for x in v)" + KEY, "'ab'", "'ba'"),
]
HARMLESS_EDITS = [
    ("T = {0: dict.fromkeys(EDIT)}\ndef f(r):\n r.update(T[r['a']])\n return r" + MAP, "['id', 'n']", "['n', 'id']"),
    (
        "class G:\n def h(self, r): return EDIT\n def __call__(self, r): return self.h(r)\ng = G()\n"
        "f = lambda r: {**r, 'n': g(r)}" + MAP,
        "1",
        "2",
    ),
    (
        EVENT + " def g(self, n): return self.size > n\nf = lambda r: r.g(EDIT)" + MAP.replace(".map", ".filter"),
        "1",
        "2",
    ),
    ("stream = source.filter('large', lambda r: r.exceeds_amount(EDIT)).key_by(lambda r: r.id)", "1", "2"),
    ("def f(r):\n r['n'] = EDIT\n return r['id'].lower() > 'EDIT'" + MAP.replace(".map", ".filter"), "1", "2"),
    ("class Cache:\n def get(self, x): return x\nf = lambda r: {'id': r.get('a'), 'n': EDIT}" + MAP, "1", "2"),
    ("T = dict.fromkeys(EDIT)\nf = lambda r: sorted(T).index(r['a']) % len(T)" + KEY, "'ab'", "'ba'"),
    ("T = dict.fromkeys(EDIT)\ng = lambda t, x: t[x]\nf = lambda r: g(T, r['a'])" + KEY, "'ab'", "'ba'"),
    (EVENT + "def f(r):\n event = Event(r['a'])\n event.size = EDIT\n return event" + BY_ATTRIBUTE, "1", "2"),
    ("N = EDIT\ndef f(r, c):\n c.state = c.state or r['a']\n yield {'id': c.state, 'n': N}" + PROCESS, "1", "2"),
    (ITEM_LOOP.format("i, x in enumerate(sorted(items))").replace("x['id']", "x['n']"), "1", "2"),
    ("def f(r):\n out = json.loads(r['a'])\n out['n'] = EDIT\n return out" + MAP, "1", "2"),
    ("T = {}\ndef g(r): return T[r['n']] + EDIT\nf = lambda r: T[r['a']]" + KEY, "1", "2"),
    ("def f(EDIT): return str(EDIT['a']).lower()" + KEY, "r", "record"),
    ("def f(r)EDIT\n return str(r['a'])" + KEY, ":", " -> str:\n 'A docstring.'\n print(r)"),
    ("def f(r):\n EDIT.lower()" + KEY, "return r['a']", "name: str = r['a']\n return name"),
    ("def f(r):\n if r['a']: EDIT = 1\n else: EDIT = 2\n return EDIT" + KEY, "x", "y"),
    ("BASE = Path(__file__).parent\nf = lambda r: (BASE / r['a']).read_text()EDIT" + KEY, "", " "),
    ("f = lambda r: {'id': str(r['a']), 'n': EDIT}" + MAP, "1", "r['b'] if r['c'] else 2"),
    ("def f(r):\n if r['n'] > EDIT: r['size'] = 0\n r['id'] = r['a']\n return r" + MAP, "1", "2"),
    ("def f(r):\n if r['n'] > EDIT: raise ValueError\n return {'id': r['a']}" + MAP, "1", "2"),
    ("log = logging.getLogger()\ndef f(r):\n log.info(EDIT, r)\n return r" + MAP, "'a'", "'b'"),
    ("def g(r): r['n'] = EDIT\ndef f(r):\n g(r)\n r.update(m=EDIT)\n r.pop('xEDIT')\n return r" + MAP, "1", "2"),
    ("def f(r):\n for w in r['a'].split():\n  if len(w) > EDIT: yield {'id': w}" + FLAT_MAP, "1", "2"),
    ("def f(r, c):\n c.state = (c.state or 0) + EDIT\n if c.state > EDIT: yield {'id': c.key}" + PROCESS, "1", "2"),
    ("def f(r, c):\n if r['n'] < EDIT: return\n yield r | {'n': c.state}" + PROCESS, "1", "2"),
    (WINDOW.format("lambda w, s: {'id': w.key, 'n': s * EDIT}"), "1", "2"),
    (EVENT + " EDIT\nf = lambda r: Event(r['a'])" + BY_ATTRIBUTE, "", "added: int = 0"),
    ("f = lambda b: b.take(b['n'] > EDIT).with_columns(id=b['a'], n=b['n'] * EDIT)" + BATCHES, "1", "2"),
    ("stream = sourceEDIT.key_by('id')", "", ".map('copy', dict).sort_by_time('sort').filter('all', bool)"),
    ("stream = sourceEDIT.key_by('id')", "", ".flat_map('twice', lambda r: [r, r | {'n': 2}])"),
    ("stream = sourceEDIT", "", ".map_batches('sizes', lambda b: b.with_records([1] * len(b)))"),
    ("def f(r):\n r = dict(r)\n r['n'] = 1\n return r\nstream = sourceEDIT.key_by('id')", "", ".map('copy', f)"),
    ("stream = source.map(EDIT, lambda r: {'id': r['a']}).key_by('id')", "'parse'", "'renamed'"),
    ("stream = sourceEDIT", "", ".union(source.filter('sales', bool).key_by('seller'))"),
]


def list_changed_operators(code, *texts):
    programs = (f"{HEADER}{code.replace('EDIT', text)}\nstream.process('sum', print, state=int)" for text in texts)
    graphs = [build_job_graph(load_job(JobProgram("job.py", program, dropped_state=()))) for program in programs]
    return [loss.operator for loss in find_data_losses(*graphs) if loss.kind == "key"]


@pytest.mark.parametrize(("code", "old", "new"), CHANGES)
def test_edit_changes_the_key_and_loading_the_same_code_again_does_not(code, old, new):
    assert "sum" in list_changed_operators(code, old, new)
    assert "sum" in list_changed_operators(code, new, old)
    assert list_changed_operators(code, new, new) == []


@pytest.mark.parametrize(("code", "old", "new"), HARMLESS_EDITS)
def test_edit_keeps_the_key(code, old, new):
    assert list_changed_operators(code, old, new) == []


@pytest.mark.parametrize("table", ["10**5000", "functools.reduce(lambda tail, _: [tail], range(20_000), [])"])
def test_failed_analysis_leaves_only_the_affected_keys_undescribed(table):
    code = f"""{HEADER}
TABLE = {table}
source.key_by(lambda r: TABLE[r['a']]).process('first', print, state=int)
source.key_by(lambda r: TABLE[r['b']]).process('second', print, state=int)
source.process('third', print, state=int)
"""
    graph = build_job_graph(load_job(JobProgram("job.py", code, dropped_state=())))
    assert graph.list_undescribed_keys() == ("first", "second")


@pytest.mark.parametrize("statement", ["import helpers as module; g = module.g", "from helpers import g"])
def test_helper_that_the_function_imports_is_compared(statement):
    def build_graph(field):
        code = f"{HEADER}def f(r):\n {statement}\n return g(r){KEY}\nstream.process('sum', print, state=int)"
        files = {"helpers.py": f"def g(r): return r[{field!r}]".encode()}
        with create_import_directory() as directory:
            return build_job_graph(load_job(JobProgram("job.py", code, files=files), directory))

    assert build_graph("a") == build_graph("a") != build_graph("b")


def test_order_of_ties_in_a_sorted_dictionary_is_compared():
    code = "T = dict.fromkeys(EDIT)\nf = lambda r: sorted(T, key=len).index(r['a'])" + KEY
    assert list_changed_operators(code, "'ab'", "'ba'") == ["sum"]


@pytest.mark.parametrize(
    "code",
    [
        "T = {0: A}\ng = lambda names, row: dict(zip(names, row))\nf = lambda r: g(T[r['a']], r['row'])",
        "f = lambda r: dict(zip(A if r['a'] else (), r['row']))",
        "import types\nT = types.MappingProxyType({0: A})\nf = lambda r: dict(zip(T[r['a']], r['row']))",
    ],
    ids=["helper", "conditional", "proxy"],
)
def test_order_of_an_indirectly_iterated_dictionary_is_compared(code):
    assert list_changed_operators("A = dict.fromkeys(EDIT)\n" + code + MAP, "['id', 'n']", "['n', 'id']") == ["sum"]


@pytest.mark.parametrize(("use", "expected"), [("t[r['b']]", []), ("sorted(t)[0]", []), ("list(t)[0]", ["sum"])])
def test_order_of_a_dictionary_in_a_helper_matters_only_if_it_is_iterated(use, expected):
    code = "T = {0: dict.fromkeys(EDIT)}\ndef f(r):\n t = T.get(r['a'])\n t = t or {}\n return g(t, r)\n"
    assert list_changed_operators(f"{code}g = lambda t, r: {use}{KEY}", "'ab'", "'ba'") == expected


def test_side_effect_of_a_method_in_a_filter_is_compared():
    code = "import io\ndef f(r):\n s = io.StringIO(r['a'])\n h = s.read(EDIT)\n r['id'] = s.read()\n return True"
    assert list_changed_operators(code + MAP.replace(".map", ".filter"), "1", "2") == ["sum"]


def test_order_of_a_returned_dictionary_is_compared():
    code = "T = {0: dict.fromkeys(EDIT)}\ng = lambda r: T[r['a']]\nf = lambda r: dict(zip(g(r), r['row']))" + MAP
    assert list_changed_operators(code, "['id', 'n']", "['n', 'id']") == ["sum"]


def test_order_of_a_merged_dictionary_is_compared():
    code = "T = dict.fromkeys(EDIT)\nf = lambda r: dict(zip(T | {'x': 0}, r['row']))" + MAP
    assert list_changed_operators(code, "['id', 'n']", "['n', 'id']") == ["sum"]


@pytest.mark.parametrize(("use", "expected"), [("list({})[0]", ["sum"]), ("{}[r['b']]", [])])
@pytest.mark.parametrize(
    ("code", "expression"),
    [
        ("def f(r):", "(A | {0: 0})"),
        ("def f(r):", "{**A, 0: 0}"),
        ("def f(r):", "A.copy()"),
        ("def f(r):", "{0: A}[r['a']]"),
        (EVENT + "T = {0: Event(A)}\ndef f(r):", "T[r['a']].id"),
        ("T = {0: (0, A)}\ndef f(r):\n n, t = T[r['a']]", "t"),
        ("T = {0: A}\ndef f(r):\n for k, t in T.items():\n  if k == r['a']: break", "t"),
        ("T = {0: A}\ndef f(r):\n for i, t in enumerate(T.values()):\n  if i == r['a']: break", "t"),
        ("T = [A]\ndef f(r):\n for k, t in zip(range(9), reversed(T)):\n  if k: break", "t"),
        ("def f(r):\n for t in (A, {}):\n  if r['a'] in t: break", "t"),
        ("T = {0: A}\ng = lambda t, r: t[r['a']]\ndef f(r):", "g(T, r)"),
        ("T = {0: A}\n@functools.cache\ndef g(k): return T[k]\ndef f(r):", "g(r['a'])"),
        ("def g(n): return g(n - 1) if n else A\ndef f(r):", "g(r['a'])"),
        ("class C:\n t = A\n def g(self): return self.t\nc = C()\ndef f(r):", "c.g()"),
        ("def f(r, t=A):\n t = t or {}", "t"),
    ],
)
def test_order_of_an_indirectly_reached_dictionary_matters_only_if_it_is_iterated(code, expression, use, expected):
    code = f"A = dict.fromkeys(EDIT)\n{code}\n return {use.format(expression)}{KEY}"
    assert list_changed_operators(code, "'ab'", "'ba'") == expected
    assert list_changed_operators(code, "'ab'", "'ab'") == []


@pytest.mark.parametrize("use", ["list(t)[0]", "t[r['b']]"])
def test_order_of_a_dictionary_is_compared_beside_a_loop_over_an_unknown_value(use):
    """An earlier operator can have built r from the dictionary."""
    code = f"T = [dict.fromkeys(EDIT)]\ndef f(r):\n for k, t in zip(r, reversed(T)):\n  if k: break\n return {use}{KEY}"
    assert list_changed_operators(code, "'ab'", "'ba'") == ["sum"]
    assert list_changed_operators(code, "'ab'", "'ab'") == []


@pytest.mark.parametrize("helper", ["lambda t, **options: list(t)", "lambda *tables: list(tables[0])"])
def test_order_of_a_dictionary_for_a_variadic_helper_is_compared(helper):
    code = f"A = dict.fromkeys(EDIT)\ng = {helper}\nf = lambda r: g(A)[r['a']]{KEY}"
    assert list_changed_operators(code, "'ab'", "'ba'") == ["sum"]


@pytest.mark.parametrize(
    "code",
    [
        "f = lambda r: {name: value or '' for name, value in {**A, **r}.items()}",
        "f = lambda r: dict(A | r)",
        "g = lambda t, r, **options: r.get('id', t['id'])\nf = lambda r: dict(id=g(A, r))",
        "def log_errors(function):\n @functools.wraps(function)\n def call(*arguments): return function(*arguments)\n"
        " return call\n@log_errors\ndef g(t, r): return r.get('id', t['id'])\nf = lambda r: dict(id=g(A, r))",
    ],
    ids=["unpacked", "merged", "variadic-helper", "decorated-helper"],
)
def test_order_of_defaults_is_no_key_change(code):
    """A dictionary that is built from a set has another order at each load."""
    assert list_changed_operators(f"A = dict.fromkeys(EDIT)\n{code}{MAP}", "['id', 'n']", "['n', 'id']") == []


@pytest.mark.parametrize("column", ["[EDIT]", "pandas.Timestamp(2026, 1, EDIT)"])
def test_unused_column_of_a_data_frame_is_no_key_change(column):
    code = f"import pandas\nT = pandas.DataFrame(dict(region=['eu'], other={column}))\n"
    assert list_changed_operators(f"{code}f = lambda r: T.at[r['a'], 'region']{KEY}", "1", "2") == []


def test_order_of_a_dictionary_in_a_local_container_is_compared():
    code = "T = dict.fromkeys(EDIT)\ndef f(r):\n x = {}\n x[0] = T\n return dict(zip(x[0], r['row']))" + MAP
    assert list_changed_operators(code, "['id', 'n']", "['n', 'id']") == ["sum"]


@pytest.mark.parametrize(
    "code",
    [
        "stream = source.map('parse', lambda r: {'names': T}).key_by(lambda r: list(r['names'])[0])",
        "stream = source.map('parse', lambda r: {**T, **r}).key_by(lambda r: next(iter(r)))",
        "g = lambda **names: list(names)[0]\nf = lambda r: g(**T)" + KEY,
        "f = lambda r: json.dumps({'names': T})" + KEY,
        "f = lambda r: f'{T}'" + KEY,
        "f = lambda r: '%s' % (T,)" + KEY,
        "f = lambda r: T.copy().popitem()[0]" + KEY,
        "def f(r):\n names = []\n names += T\n return names[0]" + KEY,
        "def f(r):\n def g(): return T\n first, second = g()\n return first" + KEY,
        "class C:\n def __init__(self, t): self.t = t\nc = C(T)\nf = lambda r: list([c][0].t)[0]" + KEY,
        "def f(r, c):\n c.state = c.state or T\n yield {'id': list(c.state)[0]}" + PROCESS,
    ],
)
def test_order_is_compared_however_a_dictionary_reaches_its_use(code):
    code = "T = dict.fromkeys(EDIT)\n" + code
    assert list_changed_operators(code, "'ab'", "'ba'") == ["sum"]
    assert list_changed_operators(code, "'ab'", "'ab'") == []


@pytest.mark.parametrize(
    ("code", "old", "new"),
    [
        (
            "T = dict.fromkeys(EDIT)\nf = lambda r: T[str(r['a'])] if r['a'] in T else T.get(int(r['b']))",
            "'ab'",
            "'ba'",
        ),
        ("T = dict.fromkeys(EDIT)\nsource.map('other', lambda r: str(T))\nf = lambda r: str(r['a'])", "'ab'", "'ba'"),
        (
            "class C:\n EDIT\nf = lambda r: str(C(r).g())",
            "def g(self): return 1\n def h(self): return 2",
            "def h(self): return 2\n def g(self): return 1",
        ),
    ],
    ids=["lookups", "other-operator", "methods"],
)
def test_order_that_the_key_cannot_use_is_no_key_change(code, old, new):
    assert list_changed_operators(code + KEY, old, new) == []


@pytest.mark.parametrize(("field", "expected"), [("id", ["sum"]), ("size", [])])
@pytest.mark.parametrize("decorator", ["@dataclasses.dataclass\n", ""], ids=["dataclass", "plain"])
def test_method_that_sets_the_key_in_a_filter_is_compared(decorator, field, expected):
    code = f"""{decorator}class Event:
 id: int = 0
 def assign(self, n): self.{field} = n
 def accept(self, n): return self.assign(n) is None
stream = source.filter('valid', lambda r: r.accept(EDIT)).key_by(lambda r: r.id)"""
    assert list_changed_operators(code, "1", "2") == expected
    assert list_changed_operators(code, "1", "1") == []


def test_method_of_a_class_that_only_a_helper_module_names_is_compared():
    def build_graph(number):
        code = f"{HEADER}from helpers import parse\nstream = source.map('parse', parse)"
        code += f".filter('valid', lambda r: r.accept({number}))\n"
        code += "stream.key_by(lambda r: r.id).process('sum', print, state=int)"
        helpers = b"class Event:\n def accept(self, n):\n  self.id = n\n  return True\ndef parse(r): return Event()"
        with create_import_directory() as directory:
            return build_job_graph(load_job(JobProgram("job.py", code, files={"helpers.py": helpers}), directory))

    assert build_graph(1) == build_graph(1) != build_graph(2)


def test_value_that_differs_at_each_load_is_a_key_change():
    code = "LOAD_ID = os.urandom(16).hex()\n" + WINDOW.format("lambda w, s: {'id': s, 'load_id': LOAD_ID}")
    assert list_changed_operators(code, "1", "1") == ["sum"]
