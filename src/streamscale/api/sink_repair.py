"""The job variables through which `streamscale repair-sink` instructs the workers of a stalled sink."""

from collections.abc import Iterable

from streamscale.api.context import get_context

# Before a term's name in the rewind variable. Without either, only output that the job computes again is withdrawn.
KEEP_PREFIX = "keep_"
WITHDRAW_PREFIX = "withdraw_"
# Before a term's name: the output that a rewind cannot withdraw may be published a second time.
REPEAT_PREFIX = "repeat_"
# Before an epoch: output that another destination may have is published to the current one, or is left out.
MOVED_PREFIX = "moved_"
SKIP_PREFIX = "skip_"
# Before an epoch: a destination without cursors gets all output again.
LOST_PREFIX = "lost_"
# Before the hash of a host name: its directory may lack the marker of the first host.
REPLACED_PREFIX = "replaced_"
LEGACY_TERM_NAME = "initial"
# The end of a stall reason that another sink's reason explains.
DEFERRAL_REASON = "waits for other sinks before it commits its rejected records as dead letters"


class RepairRequiredError(Exception):
    """Publishing cannot continue until the user runs the command in the message."""


def get_dead_letter_variable(sink: str) -> str:
    """Return the name of the variable with the last epoch whose rejected records go to dead letters."""
    return f"streamscale.dead-letter.{sink}"


def get_rewind_variable(sink: str) -> str:
    """Return the name of the variable with the comma-separated terms whose cursors may be rewound."""
    return f"streamscale.rewind.{sink}"


def list_rewind_names(sink: str) -> list[str]:
    return [name for name in get_context().variables.get(get_rewind_variable(sink), "").split(",") if name]


def format_rewind_command(job_name: str, sink: str, names: Iterable[str]) -> str:
    """The command replaces the variable, so it repeats the choices that stay in force."""
    lasting_names = (name for name in list_rewind_names(sink) if name.startswith((KEEP_PREFIX, SKIP_PREFIX)))
    return f"`streamscale repair-sink {job_name} {sink} --rewind {','.join(sorted({*names, *lasting_names}))}`"


def require_repetition_consent(job_name: str, sink: str, term_ids: Iterable[str], reason: str) -> None:
    """Raise unless the user has accepted that a rewind leaves some output of the lost term_ids in the destination."""
    names, given_names = {REPEAT_PREFIX + (each or LEGACY_TERM_NAME) for each in term_ids}, list_rewind_names(sink)
    if not names.issubset(given_names):
        command = format_rewind_command(job_name, sink, [*names, *given_names])
        raise RepairRequiredError(
            f"cannot withdraw all output of the commits that the store lacks: {reason}. Restore the destination from "
            f"the time of the store's backup, or submit the sink with an empty one. To publish what remains of that "
            f"output a second time, run {command}"
        )
