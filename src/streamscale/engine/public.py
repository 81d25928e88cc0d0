"""The names that job files import from streamscale."""

from streamscale.engine.api import Job, Stream
from streamscale.engine.batch import Batch
from streamscale.engine.connectors.base import (
    DeadLetter,
    OffsetRange,
    OutputPart,
    RejectedRecordsError,
    Sink,
    SinkBehindError,
    Source,
    SourceBatch,
)
from streamscale.engine.context import JobContext, get_context
from streamscale.engine.operators.batch_state import BatchState
from streamscale.engine.operators.key_calls import KeyContext
from streamscale.engine.operators.window import Window

__all__ = [
    "Batch",
    "BatchState",
    "DeadLetter",
    "Job",
    "JobContext",
    "KeyContext",
    "OffsetRange",
    "OutputPart",
    "RejectedRecordsError",
    "Sink",
    "SinkBehindError",
    "Source",
    "SourceBatch",
    "Stream",
    "Window",
    "get_context",
]
