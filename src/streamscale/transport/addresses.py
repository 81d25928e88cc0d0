"""Network addresses, written as HOST:PORT."""

from streamscale.errors import InvalidInputError

LOOPBACK_HOST = "127.0.0.1"


def format_address(host: str, port: int) -> str:
    return f"[{host}]:{port}" if ":" in host else f"{host}:{port}"


def parse_address(address: str) -> tuple[str, int]:
    host, _, port = address.rpartition(":")
    if not host or not port.isdecimal() or int(port) > 65535:
        raise InvalidInputError(f"address {address!r} must be HOST:PORT")
    return host.strip("[]"), int(port)
