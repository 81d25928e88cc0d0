"""The job variables through which `streamscale repair-sink` instructs the workers of a stalled sink."""

# Before a term's name in the rewind variable. Without either, only output that the job computes again is withdrawn.
KEEP_PREFIX = "keep_"
WITHDRAW_PREFIX = "withdraw_"
# The end of a stall reason that another sink's reason explains.
DEFERRAL_REASON = "waits for other sinks before it commits its rejected records as dead letters"


def get_dead_letter_variable(sink: str) -> str:
    """Return the name of the variable with the last epoch whose rejected records go to dead letters."""
    return f"streamscale.dead-letter.{sink}"


def get_rewind_variable(sink: str) -> str:
    """Return the name of the variable with the comma-separated terms whose cursors may be rewound."""
    return f"streamscale.rewind.{sink}"
