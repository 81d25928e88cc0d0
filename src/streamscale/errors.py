"""Errors that commands print without a traceback."""


class InvalidInputError(ValueError):
    """A file, argument or request from the user is invalid. The message names the cause."""
