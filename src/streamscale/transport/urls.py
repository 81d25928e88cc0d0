"""Validates URLs that users give."""

from urllib.parse import SplitResult, urlsplit


def parse_http_url(url: str) -> SplitResult | None:
    """Return None unless url has the scheme http or https, a host, no query and, if any, a valid port."""
    try:
        parts = urlsplit(url)
        is_valid = parts.scheme in ("http", "https") and parts.hostname and parts.port != 0 and not parts.query
    except ValueError:
        return None
    return parts if is_valid else None
