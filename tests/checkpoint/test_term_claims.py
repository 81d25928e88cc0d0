"""A term's claim tells a damaged format version from that of a later release."""

import pytest

from streamscale.checkpoint import log
from streamscale.checkpoint.layout import ShardObjects
from streamscale.checkpoint.repair import repair_log
from streamscale.checkpoint.versioning import UnknownVersionError
from streamscale.versions import StoredFormat
from tests.checkpoint.logs import SHARD, commit_epochs, get_entry_path
from tests.support.manifest_log import take_over_log


def test_only_entry_of_a_term_with_a_damaged_low_version_byte_is_repaired(object_store):
    commit_epochs(take_over_log(objects := ShardObjects(object_store, SHARD)), [1, 2])
    take_over_log(objects)
    content = bytearray(object_store.get(path := get_entry_path(objects, 1, 4)))
    content[0] ^= 16
    object_store.put(path, content)
    assert repair_log(objects).epochs["a"] == 2


def test_only_entry_of_a_later_release_is_not_repaired(object_store, monkeypatch):
    commit_epochs(take_over_log(objects := ShardObjects(object_store, SHARD)), [1, 2])
    with monkeypatch.context() as patch:
        patch.setattr(log, "LOG_FORMAT", StoredFormat(*[log.LOG_FORMAT.latest_version + 1] * 2))
        take_over_log(objects)
    with pytest.raises(UnknownVersionError):
        repair_log(objects)


def test_only_entry_of_a_term_with_an_empty_claim_and_a_damaged_low_version_byte_is_repaired(object_store):
    commit_epochs(take_over_log(objects := ShardObjects(object_store, SHARD)), [1, 2])
    take_over_log(objects)
    object_store.put(objects.get_path("terms", 1), b"")
    content = bytearray(object_store.get(path := get_entry_path(objects, 1, 4)))
    content[0] ^= 16
    object_store.put(path, content)
    assert repair_log(objects).epochs["a"] == 2
