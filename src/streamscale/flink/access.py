"""Validates the addresses and credentials of Flink clusters."""

import ssl
from dataclasses import dataclass, field
from pathlib import Path

from streamscale.errors import InvalidInputError
from streamscale.transport.urls import parse_http_url


@dataclass(frozen=True)
class FlinkAccess:
    tls_context: ssl.SSLContext | None = None
    authorization: str | None = field(default=None, repr=False)


def normalize_url(url: str, server: str = "Flink") -> str:
    """Return url without a trailing slash or the web UI's fragment. Raise InvalidInputError if it is invalid."""
    if "@" in url:
        raise InvalidInputError(f"a {server} URL must not contain credentials; put the header in an authorization file")
    parts = parse_http_url(url)
    if parts is None:
        raise InvalidInputError(f"the {server} URL is {url!r}; expected http://HOST:PORT or https://HOST:PORT")
    return parts._replace(fragment="").geturl().rstrip("/")


def load_access(authorization_file: Path | None, ca_file: Path | None, client_certificate: Path | None) -> FlinkAccess:
    try:
        tls_context = ssl.create_default_context(cafile=ca_file)
    except OSError as error:
        raise InvalidInputError(f"cannot load --ca-file {ca_file}: {error}") from error
    try:
        if client_certificate:
            tls_context.load_cert_chain(client_certificate, password="")
    except OSError as error:
        raise InvalidInputError(f"cannot load --client-certificate {client_certificate}: {error}") from error
    return FlinkAccess(tls_context, _read_authorization(authorization_file) if authorization_file else None)


def _read_authorization(path: Path) -> str:
    try:
        value = path.read_text(encoding="utf-8-sig", errors="replace").strip()
    except OSError as error:
        raise InvalidInputError(f"cannot read --authorization-file {path}: {error.strerror}") from error
    if not (value and value.isascii() and value.isprintable()):
        raise InvalidInputError(f"--authorization-file {path} must hold one line of ASCII, such as `Bearer TOKEN`")
    return value
