"""Opens the object store that a URL names."""

from pathlib import Path

from streamscale.errors import InvalidInputError
from streamscale.storage.base import ObjectStore
from streamscale.storage.directory import DirectoryStore


def open_store(url: str) -> ObjectStore:
    """Open s3://BUCKET/PREFIX, file://PATH or a plain path, without sending a request.

    A process that commits calls `verify_preconditions` on the result at start-up.
    """
    path = url.removeprefix("file://")
    try:
        if url.startswith("s3://"):
            from streamscale.storage.s3 import S3Store

            return S3Store(url)
        if not path or "://" in path:
            raise InvalidInputError(f"checkpoint store {url!r} must be a directory or s3://BUCKET/PREFIX")
        return DirectoryStore(Path(path))
    except OSError as error:
        raise InvalidInputError(f"cannot open checkpoint store {url}: {error}") from error
