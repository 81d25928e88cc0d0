"""The read-only credential of dashboards and Prometheus."""

from streamscale.transport.credentials import Credentials
from streamscale.transport.tokens import derive_viewer_token


def derive_viewer_credentials(credentials: Credentials) -> Credentials:
    """Return a token that allows only GET requests. Browsers send cookies to every port of a host, so it may leak."""
    return Credentials(derive_viewer_token(credentials.token))


def format_dashboard_url(controller_url: str, credentials: Credentials) -> str:
    return f"{controller_url}/?token={derive_viewer_credentials(credentials).token}"
