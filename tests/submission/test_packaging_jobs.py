"""The modules and data files that are shipped with a job file."""

import shutil

import pytest

from streamscale.errors import InvalidInputError
from streamscale.submission.packaging import find_literal_job_name, package_job
from streamscale.submission.program import load_job, read_program

JOB = """
from pathlib import Path
from streamscale import Job
from streamscale.connectors import JsonLinesSink, JsonLinesSource
name = "job"
{}
job = Job(name)
events = job.source("events", JsonLinesSource("input"))
{}
"""


@pytest.fixture
def package_files(tmp_path, monkeypatch):
    def package(files, setup="", operators="", **options):
        for name, content in {"project/job.py": JOB.format(setup, operators), **files}.items():
            (tmp_path / name).parent.mkdir(parents=True, exist_ok=True)
            (tmp_path / name).write_text(content)
        monkeypatch.syspath_prepend(tmp_path / "library")
        path = tmp_path / "project/job.py"
        return package_job(path, read_program(path, {}), **options)

    monkeypatch.chdir(tmp_path)
    return package


def test_job_loads_the_submitted_files_after_the_originals_change(package_files, tmp_path):
    shipped = {
        "project/sibling.py": "import os\nA = open(os.path.join(os.path.dirname(__file__), 'data', 'a.txt')).read()",
        "project/data/a.txt": "a",
        "project/data/c.txt": "c",
        "project/lazy.py": "import numpy",
        "project/extra/table.csv": "",
        "library/shared_code/__init__.py": "import pkgutil\nB = pkgutil.get_data(__name__, 'b.txt').decode()",
        "library/shared_code/b.txt": "b",
    }
    others = {"d.txt": "d", "project/unused.py": "", "project/data/unused.txt": "", "library/shared_code/.env": ""}
    setup = """
import sibling, shared_code
def import_later():
    import lazy
name = sibling.A + shared_code.B + (Path(__file__).parent / "data" / "c.txt").read_text() + Path("d.txt").read_text()
"""
    name, _, program, _ = package_files(shipped | others, setup, included_paths=["extra"])
    assert set(program.files) == {path.partition("/")[2] for path in shipped}
    for directory in ("project", "library"):
        shutil.rmtree(tmp_path / directory)
    (tmp_path / "d.txt").write_text("changed")
    assert name == load_job(program).name == "abcd"


def test_files_over_the_limit_are_refused_until_they_are_excluded(package_files, monkeypatch):
    monkeypatch.setattr("streamscale.submission.program_files.MAX_SHIPPED_BYTES", 10)
    arguments = ({"model.bin": "x" * 11}, "Path('model.bin').read_bytes()")
    with pytest.raises(InvalidInputError, match=r"exceed 10 bytes.*--exclude model\.bin"):
        package_files(*arguments)
    assert package_files(*arguments, excluded_names=["model.bin"])[2].working_files == {}


@pytest.mark.parametrize(
    ("options", "expected"),
    [
        ({"operators": "events.sink('out', JsonLinesSink(Path(__file__).parent / 'out'))"}, "derived from __file__"),
        ({"setup": "Path(__file__).with_suffix('.json').read_text()"}, "job.json is not among the job's files"),
        ({"included_paths": ["../other"]}, "expected a file or directory under"),
    ],
)
def test_job_that_would_fail_on_a_worker_is_refused(package_files, options, expected):
    with pytest.raises(InvalidInputError, match=expected):
        package_files({"project/job.json": "{}", "other": ""}, **options)


@pytest.mark.parametrize(
    ("code", "expected"), [("Job('a', 8)", "a"), ("streamscale.Job(name='b')", "b"), ("Job(name)", None), ("def", None)]
)
def test_literal_job_name_is_found_without_running_the_file(code, expected):
    assert find_literal_job_name(code) == expected
