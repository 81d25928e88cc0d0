"""Open bugs of files that are rotated between the submission and the job's first listing."""

import shutil
import time

import pytest

from streamscale.api.context import get_context
from tests.connectors.test_file_copies import RotatedLog, remove_timeouts  # noqa: F401
from tests.connectors.test_file_losses import read_all_ids
from tests.connectors.test_initial_files import submit_job  # noqa: F401


@pytest.mark.xfail(reason="Rotations before the first listing can be misjudged", strict=True, raises=AssertionError)
def test_numbered_copy_of_an_empty_submitted_file_is_in_its_series(tmp_path, submit_job):  # noqa: F811
    log = RotatedLog(tmp_path, None, "events.{}.jsonl")
    log.append_ids()
    submit_job(log)
    log.append_ids(*range(1000))
    log.rotate_file(copies=True)
    log.append_ids(*range(1000, 2000))
    assert read_all_ids(log) == list(range(2000))
    assert {name.partition("@")[0] for name in log.names} == {"events.jsonl"}


@pytest.mark.xfail(reason="A first file that `submit` cannot see can be skipped", strict=True, raises=AssertionError)
@pytest.mark.parametrize("trigger", ["mirror", "copied_directory"])
def test_unrecorded_file_that_is_rotated_and_copied_before_the_first_listing_is_read(tmp_path, trigger):
    (tmp_path / "origin").mkdir()
    log = RotatedLog(tmp_path / "origin")
    log.append_ids(0)
    get_context().submitted_at_s = time.time()
    time.sleep(0.02)  # The kernel's file times have a resolution of 4 ms.
    if trigger == "mirror":
        shutil.copy2(log.path, log.get_path(1))
        log.replace_file(log.path.name, 1)
    else:
        log.rotate_file()
        log.append_ids(1)
        log = RotatedLog(shutil.copytree(log.directory, tmp_path / "copy"))
    assert read_all_ids(log) == [0, 1]
