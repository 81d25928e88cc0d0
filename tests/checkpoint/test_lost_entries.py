"""An output stream fails if the log ends before its head, and only then."""

import pytest

from streamscale.checkpoint.chain import LogDamagedError
from streamscale.checkpoint.log import ManifestLog
from streamscale.checkpoint.log_head import write_head
from streamscale.checkpoint.output_stream import OutputStream
from streamscale.checkpoint.reader import CommitReader
from streamscale.checkpoint.repair import repair_log
from tests.checkpoint.logs import SHARD, commit_epochs, delete_object, get_entry_path, read_epochs
from tests.support.manifest_log import take_over_log


@pytest.mark.parametrize("follow", [False, True])
def test_stream_fails_after_the_remaining_output_until_a_repair(objects, follow):
    commit_epochs(log := take_over_log(objects), [1, 2])
    write_head(objects, head := log.state.position)
    delete_object(objects.store, get_entry_path(objects, head.term_number, head.sequence))
    parts = iter(OutputStream(CommitReader(objects.store, SHARD, "a"), "sink", follow))
    assert next(parts).epoch == 1
    with pytest.raises(LogDamagedError, match="are missing"):
        next(parts)
    repair_log(objects)
    assert [part.epoch for part in OutputStream(CommitReader(objects.store, SHARD, "a"), "sink", False)] == [1]


def test_intact_log_is_accepted_at_any_reader_position_and_during_a_takeover(objects):
    log, follower = take_over_log(objects), CommitReader(objects.store, SHARD, "a")
    follower.verify_log_end()  # Earlier releases wrote no head.
    for epoch in range(1, 3 * objects.snapshot_interval):
        commit_epochs(log, [epoch])
        write_head(objects, log.state.position)
        if has_takeover := epoch % 3 == 0:
            log = ManifestLog.claim_term(objects)
        follower.verify_log_end()
        for sequence in (0, log.state.sequence):
            CommitReader(objects.store, SHARD, "a", sequence).verify_log_end()
        read_epochs(follower)
        follower.verify_log_end()
        if has_takeover:
            log.commit_entry(log.create_entry([]))
