"""A random ID that distinguishes one checkpoint store, and so its epoch numbers, from any other."""

import secrets

from streamscale.storage.base import ObjectNotFoundError, ObjectStore

_CLUSTER_ID_PATH = "cluster-id"


def load_cluster_id(store: ObjectStore) -> str:
    """Return the store's ID. The first caller creates it."""
    try:
        return store.get(_CLUSTER_ID_PATH).decode()
    except ObjectNotFoundError:
        store.create(_CLUSTER_ID_PATH, secrets.token_hex(6).encode())
        return store.get(_CLUSTER_ID_PATH).decode()
