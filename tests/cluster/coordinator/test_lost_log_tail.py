"""The loss of a log's last entries leaves no gap, so only the log's head shows it."""

import pytest

from streamscale.checkpoint.chain import LogDamagedError
from streamscale.checkpoint.layout import ShardObjects
from streamscale.checkpoint.log_head import read_head
from streamscale.checkpoint.repair import repair_log
from tests.checkpoint.logs import get_entry_path
from tests.cluster.coordinator.test_shard_runner import run_shard
from tests.support.manifest_log import take_over_log
from tests.support.waiting import wait_until_async


@pytest.mark.parametrize("is_restored", [False, True])
async def test_lost_last_entry_is_named_until_it_is_restored_or_repaired(object_store, is_restored):
    objects = ShardObjects(object_store, "shard")
    async with run_shard(object_store) as shard:
        shard.submit_commit(1)
        await wait_until_async(lambda: read_head(objects).sequence == 2)
    content = object_store.get(path := get_entry_path(objects, 0, 2))
    object_store.delete([path])
    with pytest.raises(LogDamagedError, match=path):
        take_over_log(objects)
    if is_restored:
        object_store.put(path, content)
    assert (repair_log(objects) is None) == is_restored
    assert ("job" in take_over_log(objects).state.jobs) == is_restored
