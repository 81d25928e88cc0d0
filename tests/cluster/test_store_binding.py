import pytest

from streamscale.cluster.store_binding import verify_store_binding
from streamscale.errors import InvalidInputError
from streamscale.storage.base import StoreUnavailableError
from streamscale.storage.factory import open_store
from tests.support import metadata as metadata_support


async def test_unmounted_store_is_not_created_again(tmp_path):
    root = tmp_path / "store"
    async with metadata_support.open_store(f"sqlite://{tmp_path}/metadata.db") as metadata:
        running = open_store(str(root))
        await verify_store_binding(metadata, running)
        root.rename(tmp_path / "unmounted")
        with pytest.raises(StoreUnavailableError):
            await verify_store_binding(metadata, open_store(str(root)))
        with pytest.raises(StoreUnavailableError):
            running.create("manifest", b"")
        (tmp_path / "unmounted").rename(root)
        await verify_store_binding(metadata, open_store(str(root)))
        assert running.create("manifest", b"")


async def test_other_store_is_refused(tmp_path, object_store):
    async with metadata_support.open_store(f"sqlite://{tmp_path}/metadata.db") as metadata:
        await verify_store_binding(metadata, open_store(str(tmp_path / "first")))
        with pytest.raises(InvalidInputError, match="the metadata store belongs to cluster"):
            await verify_store_binding(metadata, object_store)
