"""A random ID that distinguishes one checkpoint store, and so its epoch numbers, from any other."""

import hashlib
import secrets

from streamscale.checkpoint.lineage import generate_id
from streamscale.storage.base import ObjectNotFoundError, ObjectStore

_CLUSTER_ID_PATH = "cluster-id"


def create_cluster_id(store: ObjectStore) -> str:
    """Initialize store unless it has an ID already, and return its ID."""
    store.initialize().create(_CLUSTER_ID_PATH, secrets.token_hex(6).encode())
    return load_cluster_id(store)


def load_cluster_id(store: ObjectStore) -> str:
    return store.get(_CLUSTER_ID_PATH).decode()


def derive_job_id(store: ObjectStore, name: str, deleted_job_id: str | None = None) -> str:
    """Return the ID of the first job of name, or of the successor of a deleted one.

    A job that a restored store lacks gets its ID again, so its sinks find the output that they already have.
    """
    try:
        cluster_id = load_cluster_id(store)
    except ObjectNotFoundError:
        return generate_id()  # A new store that was down when the controller started.
    return hashlib.sha256(repr((cluster_id, name, deleted_job_id)).encode()).hexdigest()[:12]
