"""The read-only credential of dashboards and Prometheus."""

import hmac

from streamscale.transport.credentials import Credentials


def derive_viewer_credentials(credentials: Credentials) -> Credentials:
    """Return a token that allows only GET requests. Browsers send cookies to every port of a host, so it may leak."""
    return Credentials(hmac.digest(credentials.token.encode(), b"streamscale viewer", "sha256").hex()[:32])


def format_dashboard_url(controller_url: str, credentials: Credentials) -> str:
    return f"{controller_url}/?token={derive_viewer_credentials(credentials).token}"
