from streamscale.cluster.metadata import sqlite
from tests.support.metadata import open_store


async def test_connection_takes_its_options_by_keyword_as_python_3_15_requires(tmp_path, monkeypatch):
    class KeywordConnection(sqlite._Connection):
        def __init__(self, database, **options):
            super().__init__(database, **options)

    monkeypatch.setattr(sqlite, "_Connection", KeywordConnection)
    async with open_store(f"sqlite://{tmp_path / 'metadata.db'}") as metadata:
        await metadata.put("key", b"value")
        assert [entry.value for entry in await metadata.list_entries("key")] == [b"value"]
