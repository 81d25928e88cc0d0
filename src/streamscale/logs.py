"""Structured logs. Modules log through `structlog.get_logger()`; each process calls configure_logging once."""

import logging
import os
import sys
from collections.abc import Callable
from contextlib import suppress

import structlog
from structlog.typing import EventDict, Processor

from streamscale.errors import InvalidInputError
from streamscale.redaction import redact_text

LOG_LEVEL_VARIABLE = "STREAMSCALE_LOG_LEVEL"


class _StderrLogger:
    def __getattr__(self, _level: str) -> Callable[[str], None]:
        return write_diagnostic


def write_diagnostic(message: str) -> None:
    """Write a line to stderr. It is dropped if the disk is full, which must not end the process."""
    with suppress(OSError):
        os.write(2, f"{message}\n".encode(errors="backslashreplace"))


def _redact_event(_logger: object, _method: str, event: EventDict) -> EventDict:
    return {key: redact_text(value) if isinstance(value, str) else value for key, value in event.items()}


def configure_logging(role: str, **fields: object) -> None:
    """Log to stderr, as JSON Lines unless it is a terminal. Every line carries role and fields."""
    level_name = os.environ.get(LOG_LEVEL_VARIABLE, "info")
    level = logging.getLevelNamesMapping().get(level_name.upper())
    if level is None:
        raise InvalidInputError(f"{LOG_LEVEL_VARIABLE} is {level_name!r}; expected debug, info, warning or error")
    annotators: list[Processor] = [
        structlog.processors.add_log_level,
        structlog.processors.TimeStamper(fmt="iso", key="time"),
        lambda _logger, _method, event: {"time": event["time"], "role": role, **fields, **event},
        structlog.processors.format_exc_info,
        _redact_event,
    ]
    renderer: Processor = (
        structlog.dev.ConsoleRenderer(timestamp_key="time", exception_formatter=structlog.dev.plain_traceback)
        if sys.stderr.isatty()
        else structlog.processors.JSONRenderer()
    )
    structlog.configure(
        processors=[*annotators, renderer],
        wrapper_class=structlog.make_filtering_bound_logger(level),
        logger_factory=lambda *_: _StderrLogger(),
    )
    # Libraries such as asyncio and aiohttp use the logging module.
    handler = logging.StreamHandler()
    handler.setFormatter(structlog.stdlib.ProcessorFormatter(renderer, foreign_pre_chain=annotators))
    logging.basicConfig(level=max(level, logging.WARNING), handlers=[handler], force=True)
