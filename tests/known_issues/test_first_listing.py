import pytest

from tests.engine.connectors.test_file_copies import RotatedLog, remove_timeouts  # noqa: F401
from tests.engine.connectors.test_file_rotation import compress_file
from tests.engine.connectors.test_initial_files import submit_job  # noqa: F401

IS_MISJUDGED = pytest.mark.xfail(
    reason="Rotations before the first listing can be misjudged", strict=True, raises=AssertionError
)


@pytest.mark.parametrize("earlier_ids", [pytest.param([-2], marks=IS_MISJUDGED), [-3, -2]])
def test_first_delayed_archive_that_precedes_the_submission_is_not_read(tmp_path, submit_job, earlier_ids):  # noqa: F811
    log = RotatedLog(tmp_path)
    for value in (*earlier_ids, 1, 2):
        if value == 1:
            log.append_ids(0)
            submit_job(log)
        log.append_ids(value)
        for counter in range(8, 1, -1):
            if log.get_path(counter, "gz").exists():
                log.get_path(counter, "gz").rename(log.get_path(counter + 1, "gz"))
        log.rotate_file()
        if log.get_path(2).exists():
            compress_file(log.get_path(2), "gz")
    log.assert_remaining_ids([0, 1, 2])
