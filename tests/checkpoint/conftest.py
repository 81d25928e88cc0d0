import pytest

from streamscale.checkpoint.layout import ShardObjects
from tests.checkpoint.logs import SHARD


@pytest.fixture(autouse=True)
def fold_every_four_entries(monkeypatch):
    monkeypatch.setattr(ShardObjects, "snapshot_interval", 4)


@pytest.fixture
def objects(object_store):
    return ShardObjects(object_store, SHARD)
