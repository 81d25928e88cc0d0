"""Each form of CommitReader reports output that retention has deleted before it was read."""

import pytest

from streamscale.checkpoint.garbage import GarbageCollector
from streamscale.checkpoint.reader import CommitReader, OutputExpiredError
from tests.checkpoint.logs import SHARD, commit_definition, commit_epochs, read_epochs
from tests.support.manifest_log import take_over_log


def expire_output(log):
    commit_epochs(log, range(3, 25))
    for _ in range(2):
        GarbageCollector(log.objects.store, lambda: 999).collect_garbage()
    epochs = read_epochs(CommitReader(log.objects.store, SHARD, "a"))
    assert epochs[0] > 3
    return epochs


@pytest.fixture
def log(objects):
    log = take_over_log(objects)
    commit_definition(log, "a", retention_s=100)
    commit_epochs(log, [1, 2])
    return log


def test_resumed_reader_reports_expired_output(log):
    sequence, epochs = log.state.sequence, expire_output(log)
    reader = CommitReader(log.objects.store, SHARD, "a", sequence)
    with pytest.raises(OutputExpiredError, match=f"up to epoch {epochs[0] - 1}"):
        read_epochs(reader)
    assert read_epochs(reader) == epochs
    assert read_epochs(CommitReader(log.objects.store, SHARD, "a", sequence, reports_expiry=False)) == epochs


def test_shard_reader_reports_expired_output_and_keeps_that_of_other_jobs(log):
    reader = CommitReader(log.objects.store, SHARD)
    assert read_epochs(reader) == [1, 1, 2, 2]
    expected = sorted([*expire_output(log), *range(3, 25)])
    with pytest.raises(OutputExpiredError, match="of job 'a'"):
        read_epochs(reader)
    assert read_epochs(reader) == expected
    assert read_epochs(CommitReader(log.objects.store, SHARD)) == [1, 2, *expected]
