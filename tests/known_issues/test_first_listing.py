import pytest

from tests.engine.connectors.test_file_copies import RotatedLog, remove_timeouts  # noqa: F401
from tests.engine.connectors.test_file_rotation import compress_file
from tests.engine.connectors.test_initial_files import submit_job  # noqa: F401

IS_MISJUDGED = pytest.mark.xfail(
    reason="Rotations before the first listing can be misjudged", strict=True, raises=AssertionError
)


@pytest.mark.parametrize("suffix", [None, "gz"])
@pytest.mark.parametrize("initial_count", [pytest.param(0, marks=IS_MISJUDGED), 1])
def test_empty_submitted_file_that_gets_a_numbered_name_is_read(tmp_path, submit_job, initial_count, suffix):  # noqa: F811
    log = RotatedLog(tmp_path, None, "events.{}.jsonl")
    log.append_ids(*range(initial_count))
    submit_job(log)
    log.append_ids(*range(initial_count, 1000))
    log.rotate_file(suffix=suffix)
    log.append_ids(*range(1000, 2000))
    log.assert_remaining_ids(list(range(2000)))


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
