"""Release 0.1 stored only the job file, so its modules on this host may be those of the new version."""

import pytest

from streamscale.cli.job_loading import rebuild_previous_graph
from streamscale.cluster.submission import StoredSubmission
from streamscale.protocol.worker import JobProgram
from streamscale.submission.program import load_job

MODULE = "import dataclasses\n@dataclasses.dataclass\nclass Account:\n    total: int = 0\n"
CODE = """
from streamscale import Job
from streamscale.connectors import JsonLinesSource
job = Job("job")
job.source("events", JsonLinesSource("input")).process("sum", print, state=Account)
"""


@pytest.mark.parametrize(("header", "is_compared"), [(MODULE, True), ("from unshipped_models import Account", False)])
def test_stored_code_is_compared_only_if_it_is_complete(tmp_path, monkeypatch, header, is_compared):
    (tmp_path / "unshipped_models.py").write_text(MODULE)
    monkeypatch.syspath_prepend(tmp_path)
    program = JobProgram("job.py", header + CODE)
    stored = StoredSubmission(
        program=program, graph=load_job(program).build_topology(), included_paths=(), excluded_names=()
    )
    assert (rebuild_previous_graph(stored) is not None) == is_compared
