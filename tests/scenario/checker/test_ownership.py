import numpy as np
import pytest

from streamscale.checkpoint.manifest import Checkpoint, JobCommit
from streamscale.checkpoint.references import ObjectRange, SegmentInfo, SegmentRef
from streamscale.scenario.bench.trace import JobTrace
from tests.support.scenarios import create_scenario

LARGE = 16 << 20


def build_segment(key_groups, size_bytes=1000, operator="counter", since_epoch=8, epoch=16):
    info = SegmentInfo(operator, since_epoch, epoch, np.array(key_groups, "<u2").tobytes())
    return SegmentRef(info, ObjectRange("state/bundle", 0, size_bytes))


@pytest.mark.parametrize(
    ("segments", "expected_count"),
    [
        ([build_segment([1, 3]), build_segment([2, 4]), build_segment([])], 0),
        ([build_segment([1, 3]), build_segment([1, 3], operator="other")], 0),
        ([build_segment([1, 3]), build_segment([1, 3], since_epoch=0, epoch=8)], 0),
        ([build_segment([3, 4]), build_segment([1, 3], LARGE), build_segment([3], LARGE)], 0),
        ([build_segment([1, 3]), build_segment([3, 4])], 1),
        ([build_segment([1, 2, 3]), build_segment([1, 3], since_epoch=0)], 2),
        ([build_segment([1, 3], LARGE), build_segment([2, 3])], 1),
        ([build_segment([1, 2, 3], LARGE), build_segment([2])], 1),
        ([build_segment([1, 3], LARGE), build_segment([3, 4], since_epoch=12)], 1),
    ],
)
def test_key_group_with_two_writers_is_counted(tmp_path, segments, expected_count):
    trace = JobTrace(create_scenario(tmp_path).jobs[0], 100)
    trace.add_commit(JobCommit("job", 1, 0.0, Checkpoint(16, 1, 0.0, segments=segments)), 1.0)
    assert trace.shared_key_group_count == expected_count
