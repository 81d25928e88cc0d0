"""A random ID that distinguishes one checkpoint store, and so its epoch numbers, from any other."""

import secrets

from streamscale.storage.base import ObjectStore

_CLUSTER_ID_PATH = "cluster-id"


def create_cluster_id(store: ObjectStore) -> str:
    """Initialize store unless it has an ID already, and return its ID."""
    store.initialize().create(_CLUSTER_ID_PATH, secrets.token_hex(6).encode())
    return load_cluster_id(store)


def load_cluster_id(store: ObjectStore) -> str:
    return store.get(_CLUSTER_ID_PATH).decode()
