"""Downloads each output bundle once. In a fleet it has the parts of a hundred jobs, and each would be a request."""

import os
import secrets
from pathlib import Path
from urllib.parse import quote

from msgspec.structs import replace

from streamscale.checkpoint.references import ObjectRange, OutputRef
from streamscale.storage.base import ObjectStore


def load_part(store: ObjectStore, cache_directory: Path, part: OutputRef) -> OutputRef:
    """Return part with its content inline. Any number of threads and processes may share cache_directory."""
    if not isinstance(location := part.content, ObjectRange):
        return part
    path = cache_directory / quote(location.path, safe="")
    if not path.exists():
        staged_path = cache_directory / secrets.token_hex(8)
        staged_path.write_bytes(store.get(location.path))
        staged_path.replace(path)
    with path.open("rb", buffering=0) as file:
        return replace(part, content=os.pread(file.fileno(), location.length, location.offset))
