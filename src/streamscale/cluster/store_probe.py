"""The requests with which agents and coordinators test their access to the checkpoint store."""

from contextlib import suppress

from streamscale.storage.base import ObjectNotFoundError, ObjectStore

_PROBE_PATH = "probes/health"


def probe_read(store: ObjectStore) -> None:
    """Block, and raise StoreError unless the store answers."""
    with suppress(ObjectNotFoundError):
        store.get(_PROBE_PATH)


def probe_write(store: ObjectStore) -> None:
    """Block, and raise StoreError unless the store accepts a write."""
    store.put(_PROBE_PATH, b"probe")
