"""Describes caught exceptions. Text that streamscale did not write is marked as private: see redaction.py."""

import dis
import os

from streamscale.redaction import escape_surrogates, mark_private


def describe_error(error: BaseException) -> str:
    """Return "TypeName: message". See get_error_message."""
    return f"{type(error).__name__}: {get_error_message(error)}".removesuffix(": ")


def get_error_message(error: BaseException) -> str:
    """Return the message of a caught exception. It is private, except for the part that streamscale wrote."""
    message = escape_surrogates(str(error))
    if _is_raised_by_streamscale(error):
        cause = error.__cause__ or error.__context__
        if cause is None or not str(cause) or get_error_message(cause) in message:
            return message
        quoted = repr(cause) if repr(cause) in message else escape_surrogates(str(cause))
        return message.replace(quoted, describe_error(cause) if quoted == repr(cause) else get_error_message(cause))
    if isinstance(error, OSError) and isinstance(error.errno, int):
        prefix = f"[Errno {error.errno}] {os.strerror(error.errno)}"
        if message.startswith(prefix):
            return prefix + mark_private(message.removeprefix(prefix))
    return mark_private(message)


def _is_raised_by_streamscale(error: BaseException) -> bool:
    """An extension module has no frame of its own, so the last frame must be at a raise statement."""
    entry = error.__traceback__
    while entry and entry.tb_next:
        entry = entry.tb_next
    return (
        entry is not None
        and type(error).__module__.partition(".")[0] in ("builtins", __package__)
        and entry.tb_frame.f_globals.get("__name__", "").partition(".")[0] == __package__
        and entry.tb_frame.f_code.co_code[entry.tb_lasti] == dis.opmap["RAISE_VARARGS"]
    )
