import fcntl
import os

import pytest

from streamscale.checkpoint.chain import LogDamagedError
from streamscale.checkpoint.layout import ShardObjects
from streamscale.checkpoint.log_head import write_head
from streamscale.cluster.metadata.base import MetadataUnavailableError
from tests.checkpoint.logs import SHARD, commit_epochs, get_entry_path
from tests.submission.test_key_edits import KEY, list_changed_operators
from tests.support.manifest_log import take_over_log
from tests.support.metadata import open_store


@pytest.mark.xfail(
    reason="A key that changes outside the job's code keeps its state", strict=True, raises=AssertionError
)
def test_key_that_changes_in_an_external_lookup_is_detected(tmp_path):
    path = tmp_path / "regions.json"
    code = f"P = Path({str(path)!r})\nP.write_text('[EDIT]')\nf = lambda r: json.loads(P.read_text())[r['a']]" + KEY
    assert list_changed_operators(code, "1", "2") == ["sum"]


@pytest.mark.xfail(
    reason="A store that loses its newest objects recomputes output", strict=True, raises=pytest.fail.Exception
)
def test_loss_of_an_entry_after_the_head_is_detected(object_store):
    log = take_over_log(objects := ShardObjects(object_store, SHARD))
    write_head(objects, log.state.position)
    commit_epochs(log, [1])
    object_store.delete(get_entry_path(objects, 0, 2))
    with pytest.raises(LogDamagedError):
        take_over_log(objects)


@pytest.mark.xfail(
    reason="A process paused in a SQLite write blocks changes", strict=True, raises=MetadataUnavailableError
)
async def test_sqlite_write_succeeds_while_another_writer_is_paused(tmp_path, monkeypatch):
    monkeypatch.setattr("streamscale.cluster.metadata.sqlite.REQUEST_TIMEOUT_S", 0.5)
    async with open_store(str(tmp_path / "metadata.db")) as store:
        descriptor = os.open(tmp_path / "metadata.db-leases", os.O_RDONLY)
        try:
            fcntl.flock(descriptor, fcntl.LOCK_EX)
            await store.put("key", b"value")
        finally:
            os.close(descriptor)
