"""The names that job files import from streamscale."""

from streamscale.api.connectors import (
    DeadLetter,
    OffsetRange,
    OutputPart,
    RejectedRecordsError,
    Sink,
    SinkBehindError,
    Source,
    SourceBatch,
)
from streamscale.api.context import JobContext, get_context
from streamscale.api.counters import Counter
from streamscale.api.job import Job, Stream, Table
from streamscale.engine.collections.lists import ListState
from streamscale.engine.collections.maps import MapState
from streamscale.engine.operators.batch_state import BatchState
from streamscale.engine.operators.key_states import KeyContext
from streamscale.engine.operators.window_functions import Window
from streamscale.records.batch import Batch

__all__ = [
    "Batch",
    "BatchState",
    "Counter",
    "DeadLetter",
    "Job",
    "JobContext",
    "KeyContext",
    "ListState",
    "MapState",
    "OffsetRange",
    "OutputPart",
    "RejectedRecordsError",
    "Sink",
    "SinkBehindError",
    "Source",
    "SourceBatch",
    "Stream",
    "Table",
    "Window",
    "get_context",
]
