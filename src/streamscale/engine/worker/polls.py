"""Finds out whether an idle job needs an epoch, at a fraction of an epoch's cost."""

from streamscale.engine.sources.operator import SourceReader


def has_new_input(reader: SourceReader) -> bool:
    """Return whether an epoch would read, add or reset a partition. Call it between epochs, in a job's only worker."""
    if reader.discover_partitions():
        return True
    reader.poll_end_offsets()
    is_changed = any(each.is_deleted or each.get_unread_offsets() for each in reader.partitions)
    return is_changed or reader.needs_epoch() or reader.get_unread_since_s() is not None
