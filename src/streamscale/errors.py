"""Errors that commands print without a traceback."""


class InvalidInputError(ValueError):
    """A file, argument or request from the user is invalid. The message names the cause."""


class ClusterUnavailableError(ConnectionError):
    """No controller answered, or the cluster could not complete the request in time. A retry may succeed."""


class NotFoundError(InvalidInputError):
    """A request names a job or a node that does not exist."""
