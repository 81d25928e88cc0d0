"""Lets a plain sink complete a part of which a custom sink has written the first chunks.

Each call stores in the cursor table a bound for the indexes of its records. Concurrent calls have different rows:
("transaction:chunks/CLUSTER_ID/TERM_ID/SCHEMA.TABLE", job, "PART_INDEX/CALL_INDEX/SINK", the call's first key group,
epoch * _INDEX_LIMIT + bound).
"""

import dataclasses

import numpy as np

from streamscale.api.connectors import OutputPart
from streamscale.api.record_indexes import UniqueRecordIndexes
from streamscale.connectors.postgres.statements import KEY_GROUPS_SETTING

_INDEX_LIMIT = 1 << 24
_UNKNOWN_BOUND = _INDEX_LIMIT - 1
# No custom sink's call has this index, so their cursors do not hide the remaining records.
_REMAINDER_CALL_INDEX = -1

_OWNER = """(
    SELECT concat_ws('/', 'transaction:chunks', {cluster_id}, {term_id}, identity)
    FROM pg_identify_object('pg_class'::regclass, to_regclass({name}), 0)
)"""
# Each call holds this lock in shared mode, because the server completes the statement of a worker that has ended.
_LOCK_KEY = "hashtext(concat_ws('/', 'streamscale.chunks', {cluster_id}, {job}, {sink})), {part_index}"
WAIT_FOR_CALLS = f"SELECT pg_advisory_xact_lock({_LOCK_KEY})"
RAISE_BOUND = f"""
SELECT pg_advisory_xact_lock_shared({_LOCK_KEY});
INSERT INTO {{cursors}} AS stored (cluster_id, job, sink, key_group, epoch)
SELECT {_OWNER}, {{job}}, concat_ws('/', {{part_index}}, {{call_index}}, {{sink}}), {{key_group}}, {{value}}
WHERE cardinality(current_setting('{KEY_GROUPS_SETTING}')::integer[]) > 0
ON CONFLICT (cluster_id, job, sink, key_group) DO UPDATE SET epoch = greatest(stored.epoch, excluded.epoch);
"""
SELECT_BOUND = f"""(
    SELECT max(epoch) FROM {{cursors}} WHERE cluster_id = {_OWNER} AND job = {{job}}
    AND sink = concat_ws('/', {{part_index}}, split_part(sink, '/', 2), {{sink}})
)"""


def encode_bound(part: OutputPart) -> int:
    """part is that of a custom sink's call, and has records."""
    indexes = part.batch.input_indexes
    bound = int(indexes.max()) + 1 if isinstance(indexes, UniqueRecordIndexes) else _UNKNOWN_BOUND
    return part.epoch * _INDEX_LIMIT + min(bound, _UNKNOWN_BOUND)


def select_remainder(part: OutputPart, encoded_bound: int | None) -> OutputPart | None:
    """Return the records at the end of part that no custom sink has written, if there are any."""
    epoch, bound = divmod(encoded_bound or 0, _INDEX_LIMIT)
    if epoch != part.epoch or bound == _UNKNOWN_BOUND or part.call_index == _REMAINDER_CALL_INDEX:
        return None
    # A part without its dead letters is a selection of the committed one.
    indexes = np.arange(len(part.batch)) if part.batch.input_indexes is None else part.batch.input_indexes
    if not len(rows := np.flatnonzero(indexes >= bound)):
        return None
    return dataclasses.replace(
        part, batch=part.batch.take(rows), key_groups=part.key_groups[rows], call_index=_REMAINDER_CALL_INDEX
    )
