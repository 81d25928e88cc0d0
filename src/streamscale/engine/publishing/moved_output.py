"""Output goes to a second destination only if the user says so. See journal/sink-repairs.md."""

from streamscale.api.connectors import OutputPart
from streamscale.api.sink_repair import (
    LOST_PREFIX,
    MOVED_PREFIX,
    SKIP_PREFIX,
    RepairRequiredError,
    format_rewind_command,
    list_rewind_names,
)
from streamscale.checkpoint.lineage import SinkHandover


def require_move_consent(part: OutputPart, handover: SinkHandover) -> None:
    """Call it before a new destination gets a part that an earlier version may have published without a receipt."""
    if (name := f"{MOVED_PREFIX}{handover.published_epoch}") not in list_rewind_names(part.sink):
        raise RepairRequiredError(
            f"has a new destination, but the previous one may have received some of the output of epochs {part.epoch} "
            f"to {handover.last_epoch}. To finish it there first, run `streamscale rollback {part.job_name}`. To "
            f"publish all of it to the new one, run {format_rewind_command(part.job_name, part.sink, [name])}"
        )


def must_skip_moved_output(job_name: str, sink: str, last_epoch: int) -> bool:
    """Return whether to leave out the missing output up to last_epoch, which may belong to another destination."""
    names, (moved, skip) = list_rewind_names(sink), (f"{each}{last_epoch}" for each in (MOVED_PREFIX, SKIP_PREFIX))
    if moved not in names and skip not in names:
        raise RepairRequiredError(
            f"lacks output up to epoch {last_epoch}, which an earlier version published to another table or "
            f"destination. To publish it to the current table, run {format_rewind_command(job_name, sink, [moved])}. "
            f"To leave it out, run {format_rewind_command(job_name, sink, [skip])}"
        )
    return moved not in names


def require_refill_consent(part: OutputPart, is_empty: bool) -> None:
    """Call it before a destination without cursors gets all output again."""
    if (name := f"{LOST_PREFIX}{part.epoch}") in list_rewind_names(part.sink):
        return
    command = format_rewind_command(part.job_name, part.sink, [name])
    if is_empty:
        raise RepairRequiredError(
            "has lost its cursors and its rows. Restore the table and streamscale_cursors from one backup. If nothing "
            f"will be loaded into the table, run {command} to publish all output again"
        )
    raise RepairRequiredError(
        "has lost its cursors, but its destination is not empty, so it cannot tell which output is missing. "
        "Restore streamscale_cursors from the same backup as the table, or empty the table. If the table has none "
        f"of the sink's output, run {command} to publish all of it again. If it has all of it, submit the sink under "
        "a new name"
    )
