"""What the PostgreSQL sink reports to the publisher, which must not import psycopg."""

from streamscale.api.connectors import SinkBehindError


class EmptyTableError(SinkBehindError):
    """The table has lost its rows and its cursors. A later load would duplicate what a repetition inserts."""
