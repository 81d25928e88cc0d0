"""A skip fails the run, and an expected failure must name a known issue."""

import ast
import os
import shutil
import subprocess
import sys
from pathlib import Path

from tests.support.known_issues import read_known_issue_titles

TEST_DIRECTORY = Path(__file__).parent
SAMPLE_TESTS = """
from pathlib import Path
import pytest
from tests.support import known_issues

known_issues.PAGE_PATH = Path("known-issues.md")

@pytest.fixture
def broken_fixture(): raise OSError

@pytest.mark.xfail(reason="Listed bug", strict=True)
def test_listed(): assert False

@pytest.mark.xfail(reason="Listed bug", strict=True)
def test_fixed(): pass

@pytest.mark.xfail(reason="Other section")
def test_unlisted(): assert False

@pytest.mark.xfail(reason="Listed bug", run=False)
def test_not_run(): pass

@pytest.mark.xfail(reason="Listed bug")
def test_setup_error(broken_fixture): pass

@pytest.mark.xfail(reason="Listed bug")
def test_skipped(): pytest.skip()

def test_imperative(): pytest.xfail("Listed bug")
"""


def test_only_an_executed_test_of_a_known_issue_is_an_expected_failure(tmp_path):
    shutil.copy(TEST_DIRECTORY / "conftest.py", tmp_path)
    (tmp_path / "test_sample.py").write_text(SAMPLE_TESTS)
    (tmp_path / "known-issues.md").write_text(
        "# Known issues\n- **Listed bug.** Text\n## Next\n- **Other section.** Text"
    )
    result = subprocess.run(
        [sys.executable, "-m", "pytest", "-q", "-rx", "--tb=no"],
        cwd=tmp_path,
        env=os.environ | {"PYTHONPATH": str(TEST_DIRECTORY.parent)},
        capture_output=True,
        text=True,
    )
    assert "XFAIL test_sample.py::test_listed" in result.stdout
    assert "4 failed, 1 xfailed, 2 errors" in result.stdout


def test_every_known_issue_is_named_by_a_test():
    sources = [source for path in TEST_DIRECTORY.rglob("test_*.py") if "xfail" in (source := path.read_text())]
    nodes = [node for source in sources for node in ast.walk(ast.parse(source))]
    constants = {node.value for node in nodes if isinstance(node, ast.Constant)}
    assert set(read_known_issue_titles()) - constants == set()
