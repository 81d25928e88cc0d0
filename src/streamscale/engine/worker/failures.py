"""Describes an exception in a worker to the job's user."""

from streamscale.engine.operators.step import RecordError
from streamscale.engine.worker.setups import SetupError
from streamscale.error_messages import describe_error
from streamscale.submission.program import format_job_traceback

_MAX_REASON_LENGTH = 9000


def describe_failure(error: BaseException, operator: str = "") -> str:
    """Return a summary line and a traceback. operator is the one that was running, if any."""
    subject, prefix = f"operator {operator!r}" if operator else "the worker", ""
    if isinstance(error, SetupError) and error.__cause__:
        subject, error = f"the setup of operator {str(error)!r}", error.__cause__
    elif isinstance(error, RecordError) and error.__cause__:
        subject, prefix, error = error.subject or subject, f"for {error}, ", error.__cause__
    return f"{prefix}{subject} raised {describe_error(error)}\n{format_job_traceback(error)}"[:_MAX_REASON_LENGTH]
