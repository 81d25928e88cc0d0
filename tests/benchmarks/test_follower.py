"""The promise check's reader keeps old lines across a gap only if `read` has reported that gap."""

import subprocess
import sys

import pytest

from benchmarks.promise_check.follower import Follower, get_epoch
from benchmarks.promise_check.output_checks import check_retention
from benchmarks.promise_check.recording import Output, Recording
from streamscale.checkpoint.reader import OutputExpiredError


def format_line(epoch):
    return b'{"epoch": %d, "record": {"id": %d}}\n' % (epoch, epoch)


def follow_again(tmp_path, epochs, expired_epoch):
    """The previous reader printed epochs 1 to 4."""
    output, log_path = Output([format_line(epoch) for epoch in range(1, 5)], [0.0] * 4), tmp_path / "log"
    report = str(OutputExpiredError(expired_epoch)) if expired_epoch else ""
    lines = b"".join(map(format_line, epochs))
    program = f"import os; os.write(2, {report.encode()!r} + b'\\n'); os.write(1, {lines!r})"

    def start_reader():
        with log_path.open("a") as log:
            return subprocess.Popen([sys.executable, "-c", program], stdout=subprocess.PIPE, stderr=log)

    follower = Follower(start_reader, output, True, log_path)
    follower.start()
    follower.process.wait()
    follower._thread.join()
    follower.stop()
    return output


@pytest.mark.parametrize(
    ("epochs", "expired_epoch", "expected_epochs"),
    [
        ([1, 4, 5], 3, [1, 2, 3, 4, 5]),
        ([1, 4, 5], None, [1, 4, 5]),
        ([1, 4, 5], 2, [1, 2, 4, 5]),
        ([1, 6], 5, [1, 2, 3, 4, 6]),
    ],
)
def test_only_printed_lines_survive_a_reported_gap(tmp_path, epochs, expired_epoch, expected_epochs):
    assert list(map(get_epoch, follow_again(tmp_path, epochs, expired_epoch).followed)) == expected_epochs


@pytest.mark.parametrize(("age_s", "violation_count"), [(59, 2), (61, 0)])
def test_skipped_lines_must_be_older_than_the_retention(tmp_path, age_s, violation_count):
    output = follow_again(tmp_path, [1, 4], 3)
    output.reread_checksums = [0] * 4
    appended_at_s = [output.expired[0][0] - age_s] * 5
    recording = Recording(1, appended_at_s=appended_at_s, outputs={"small-1/count-output": output})
    assert len(list(check_retention(recording))) == violation_count
