import pytest
from msgspec.structs import replace

from streamscale.checkpoint.manifest import Manifest
from streamscale.checkpoint.shard_state import SAVEPOINT_RETENTION_S, ShardState
from streamscale.cluster.coordinator.core import CoordinatorCore
from streamscale.cluster.coordinator.entry_builder import EntryBuilder
from streamscale.cluster.logged_records import record_change
from streamscale.cluster.records import RestoreRequest
from tests.cluster.test_logged_records import NEW_RECORD


@pytest.mark.parametrize(
    ("version", "delay_s", "is_applied"), [(2, 0, True), (1, 0, False), (2, SAVEPOINT_RETENTION_S + 1, False)]
)
def test_restore_without_its_savepoint_leaves_the_logged_record(version, delay_s, is_applied):
    state, record, now_s = ShardState(), NEW_RECORD, 0.0
    builder = EntryBuilder(record.shard, state, CoordinatorCore(now_s), lambda: now_s, lambda: now_s)
    for number in range(1, 6):
        record = record_change(replace(record, version=number))
        assert builder.admit_record(record)
        state.apply_entry(Manifest(number, *builder.take_content()))
    now_s, restore = delay_s, RestoreRequest("request", version)
    rollback = record_change(replace(record, version=6, restore=restore))
    assert builder.admit_record(rollback) == is_applied
    assert len(builder.take_content()[1]) == is_applied
    assert builder.correct_record(rollback) == (rollback if is_applied else replace(record, refused_restore=restore))


def test_later_version_stays_if_a_repair_has_returned_the_log_to_before_its_savepoint():
    state, record = ShardState(), record_change(replace(NEW_RECORD, version=1))
    builder = EntryBuilder(record.shard, state, CoordinatorCore(0.0), lambda: 0.0, lambda: 0.0)
    later = record_change(replace(record, version=4, restore=RestoreRequest("request", 1)))
    for sequence, each in enumerate((record, later), start=1):
        assert builder.admit_record(each)
        state.apply_entry(Manifest(sequence, *builder.take_content()))
    assert builder.correct_record(later) == later
