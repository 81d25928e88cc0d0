"""The directory argument of the file source and sinks."""

import re
from pathlib import Path

from streamscale.errors import InvalidInputError

# Path("s3://bucket") has lost one slash.
_URL_SCHEME = re.compile(r"([A-Za-z][A-Za-z0-9+.-]*):/")


def resolve_directory(directory: str | Path) -> Path:
    if match := _URL_SCHEME.match(str(directory)):
        raise InvalidInputError(
            f"directory is a URL with the scheme {match[1]!r}; expected a path in a file system that every node mounts"
        )
    return Path(directory).expanduser().absolute()
