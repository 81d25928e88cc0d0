"""Prepares dead letters for their commit. A record that output cannot hold becomes its text."""

import msgspec

from streamscale.api.connectors import DeadLetter
from streamscale.records.encoding import encode_output_values


def complete_dead_letter(letter: DeadLetter, operator: str) -> DeadLetter:
    try:
        encode_output_values([record := letter.record])
    except (TypeError, ValueError, RecursionError):
        record = ascii(letter.record)
    return msgspec.structs.replace(letter, record=record, operator=letter.operator or operator)
