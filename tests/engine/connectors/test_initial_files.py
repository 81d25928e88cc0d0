"""A file that was input at the submission is read, even if it is rotated before the job lists the directory."""

import os
import time

import pytest

from streamscale.engine.context import get_context
from tests.engine.connectors.test_file_copies import RotatedLog, remove_timeouts  # noqa: F401
from tests.engine.connectors.test_file_rotation import compress_file


@pytest.mark.parametrize("plain_count", [0, 1, 9])
@pytest.mark.parametrize("rotation_count", [0, 1, 3])
@pytest.mark.parametrize("is_written", [False, True])
def test_only_the_generation_that_was_current_at_the_submission_is_read(
    tmp_path, is_written, rotation_count, plain_count
):
    log = RotatedLog(tmp_path)

    def rotate_and_append(value):
        for counter in range(8, 0, -1):
            if log.get_path(counter, "gz").exists():
                os.rename(log.get_path(counter, "gz"), log.get_path(counter + 1, "gz"))
        log.rotate_file()
        if log.get_path(plain_count + 1).exists():
            compress_file(log.get_path(plain_count + 1))
        log.append_ids(value)

    log.append_ids(-3)
    for value in (-2, 0):
        rotate_and_append(value)
    get_context().submitted_at_s = time.time()
    time.sleep(0.02)  # The kernel's file times have a resolution of 4 ms.
    if is_written:
        log.append_ids(1)
    for value in range(2, 2 + rotation_count):
        rotate_and_append(value)
    log.assert_remaining_ids([0, *[1] * is_written, *range(2, 2 + rotation_count)])


@pytest.mark.parametrize("suffix", [None, "gz"])
def test_earlier_generation_that_a_mirror_delivers_after_the_submission_is_not_read(tmp_path, suffix):
    log, submitted_at_s = RotatedLog(tmp_path), get_context().submitted_at_s
    for path, value, delay_s in [(log.path, 0, 0.5), (log.get_path(1), -2, -3600)]:
        log.replace_file(path.name, value)
        os.utime(path, (0, submitted_at_s + delay_s))
    if suffix:
        compress_file(log.get_path(1))
    log.assert_remaining_ids([0])
