"""Runs the `repair-sink --rewind` commands that a stalled publisher prints."""

import re

from streamscale import get_context
from streamscale.api.sink_repair import get_rewind_variable

EMPTY_TABLE_STALL = "has lost its cursors and its rows"


def run_printed_command(stall_reason, prefix=""):
    """Run the first command with a name that starts with prefix."""
    sink, names = re.search(rf"repair-sink \S+ (\S+) --rewind ((?:\S+,)?{prefix}\S*)`", stall_reason).groups()
    get_context().variables[get_rewind_variable(sink)] = names
