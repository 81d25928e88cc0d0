"""The cluster's credential: a directory with a secret token and, for several hosts, TLS certificates."""

import hmac
import ipaddress
import os
import secrets
import ssl
from contextlib import suppress
from functools import cache
from pathlib import Path

import msgspec

from streamscale.errors import InvalidInputError

TOKEN_FILE_NAME = "token"
CA_FILE_NAME = "ca.pem"
CERTIFICATE_FILE_NAME = "certificate.pem"
KEY_FILE_NAME = "key.pem"
_MIN_TOKEN_LENGTH = 16


class TlsFiles(msgspec.Struct, frozen=True):
    ca_file: str
    certificate_file: str
    key_file: str


class Credentials(msgspec.Struct, frozen=True):
    """With tls every connection uses TLS. Without it only loopback addresses are allowed."""

    token: str
    tls: TlsFiles | None = None

    def __repr__(self) -> str:
        return f"Credentials(token=<hidden>, tls={self.tls!r})"

    def matches_token(self, token: str) -> bool:
        return hmac.compare_digest(self.token.encode(), token.encode(errors="replace"))

    def get_server_context(self, host: str) -> ssl.SSLContext | None:
        """Return the TLS context for a port bound to host, or None for plain TCP on loopback."""
        self.validate_host(host)
        return _create_server_context(self.tls) if self.tls else None

    def get_client_context(self, host: str) -> ssl.SSLContext | None:
        """Return the TLS context for a connection to host, or None for plain TCP on loopback."""
        self.validate_host(host)
        return _create_client_context(self.tls.ca_file) if self.tls else None

    def validate_host(self, host: str) -> None:
        if self.tls is None and not is_loopback(host):
            raise InvalidInputError(
                f"host {host!r} is not a loopback address, so it requires TLS; "
                "create certificates with `streamscale certificates`"
            )


def is_loopback(host: str) -> bool:
    try:
        return ipaddress.ip_address(host).is_loopback
    except ValueError:
        return host == "localhost"


def create_credentials(directory: Path) -> Credentials:
    """Create a token in directory, readable only by its owner, unless one exists. Return the credentials."""
    directory.mkdir(mode=0o700, parents=True, exist_ok=True)
    with suppress(FileExistsError):
        write_private_file(directory / TOKEN_FILE_NAME, secrets.token_hex(32).encode() + b"\n")
    return load_credentials(directory)


def load_credentials(directory: Path) -> Credentials:
    directory = directory.absolute()
    token_file = directory / TOKEN_FILE_NAME
    try:
        token = token_file.read_text("utf-8-sig").strip()
    except (OSError, UnicodeDecodeError) as error:
        raise InvalidInputError(f"cannot read the cluster credential {token_file}: {error}") from error
    if len(token) < _MIN_TOKEN_LENGTH:
        raise InvalidInputError(f"the token in {token_file} has fewer than {_MIN_TOKEN_LENGTH} characters")
    if not (directory / CA_FILE_NAME).exists():
        return Credentials(token)
    paths = (str(directory / name) for name in (CA_FILE_NAME, CERTIFICATE_FILE_NAME, KEY_FILE_NAME))
    return Credentials(token, TlsFiles(*paths))


def export_credentials(directory: Path, token: str, tls: TlsFiles | None, includes_key: bool) -> None:
    """Create directory with token and the certificate authority. Only a process that listens needs the key."""
    sources = {CA_FILE_NAME: tls.ca_file} if tls else {}
    if tls and includes_key:
        sources |= {CERTIFICATE_FILE_NAME: tls.certificate_file, KEY_FILE_NAME: tls.key_file}
    try:
        contents = {name: Path(path).read_bytes() for name, path in sources.items()}
        directory.mkdir(mode=0o700, parents=True)
        for name, content in (contents | {TOKEN_FILE_NAME: f"{token}\n".encode(errors="replace")}).items():
            write_private_file(directory / name, content)
    except OSError as error:
        raise InvalidInputError(f"cannot create the credentials directory {directory}: {error}") from error


def write_private_file(path: Path, content: bytes) -> None:
    """Create path with mode 0600. Raise FileExistsError if it exists."""
    with open(os.open(path, os.O_WRONLY | os.O_CREAT | os.O_EXCL | os.O_SYNC, 0o600), "wb") as file:
        file.write(content)


@cache
def _create_server_context(tls: TlsFiles) -> ssl.SSLContext:
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    context.num_tickets = 0  # no client resumes a session
    try:
        context.load_cert_chain(tls.certificate_file, tls.key_file)
    except OSError as error:
        raise InvalidInputError(f"cannot load {tls.certificate_file} with key {tls.key_file}: {error}") from error
    return context


@cache
def _create_client_context(ca_file: str) -> ssl.SSLContext:
    try:
        context = ssl.create_default_context(cafile=ca_file)
    except OSError as error:
        raise InvalidInputError(f"cannot load the certificate authority {ca_file}: {error}") from error
    # The authority signs only this cluster's certificate, and autoscaled nodes have addresses unknown in advance.
    context.check_hostname = False
    return context
