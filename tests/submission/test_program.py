import pytest

from streamscale.errors import InvalidInputError
from streamscale.redaction import reveal_text
from streamscale.submission.key_signatures import build_job_graph
from streamscale.submission.program import format_job_traceback, load_job, read_program

PREAMBLE = """from streamscale import Job, get_context
from tests.support.workers import ListSource
job = Job(get_context().parameters["name"], key_groups=8)
events = job.source("events", ListSource({}), max_parallelism=4)
"""


def load_graph(tmp_path, content):
    (tmp_path / "job.py").write_bytes(content)
    return build_job_graph(load_job(read_program(tmp_path / "job.py", {"name": "example"})))


def test_forward_groups_intersect_their_bounds(tmp_path):
    code = PREAMBLE + 'events.map("parse", str, min_parallelism=2).process("count", print, state=int).sink("out")'
    graph = load_graph(tmp_path, code.replace("\n", "\r\n").encode("utf-8-sig"))
    bounds = {group.operators: (group.min_parallelism, group.max_parallelism) for group in graph.groups.values()}
    assert bounds == {("events", "parse"): (2, 4), ("count", "out"): (1, 8)}
    assert graph.depth == 2


@pytest.mark.parametrize(
    ("line", "message"),
    [
        ("events.map('events', str)", "'events' is used twice"),
        ("events.map('a/b', str)", "operator name 'a/b' must have"),
        ("events.map('parse', str, min_parallelism=5)", "no parallelism of forward group"),
        ("events.sink('dead-letters')", "is reserved"),
        ("events.process_batches('count', print, state={'name': str})", "expected a numeric dtype or bytes"),
        ("other = Job('other')", "defines 2 Job objects"),
        ("missing_name", "job.py, line 5: NameError"),
        ("def", "SyntaxError"),
        ("events.sink(object())", "line 5: an operator's first argument has type object; expected its name"),
        ("events.map('parse', str, min_parallelism='2')", "min_parallelism of 'parse' is '2'; expected an integer"),
        ("import sibling_module", "install the module here and on every node"),
        ("get_context().parameters['input']", "KeyError: 'input'; parameters given with -p NAME=VALUE: name"),
        pytest.param("#" * 2**20, "the limit is 1048576", id="too-large"),
    ],
)
def test_invalid_job_file_names_the_cause(tmp_path, line, message):
    with pytest.raises(InvalidInputError) as caught:
        load_graph(tmp_path, (PREAMBLE + line).encode())
    assert message in reveal_text(str(caught.value))


def test_traceback_starts_in_the_job_file(tmp_path):
    with pytest.raises(InvalidInputError) as caught:
        load_graph(tmp_path, (PREAMBLE + "1 / 0").encode())
    assert format_job_traceback(caught.value.__cause__).splitlines()[1] == '  File "job.py", line 5, in <module>'
    assert "in load_graph" in format_job_traceback(caught.value)
