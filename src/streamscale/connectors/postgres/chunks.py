"""Completes a part of which a custom sink wrote the first chunks under release 0.5, which wrote each call by itself.

Each such call stored in the cursor table a bound for the indexes of its records:
("transaction:chunks/CLUSTER_ID/TERM_ID/SCHEMA.TABLE", job, "PART_INDEX/CALL_INDEX/SINK", the call's first key group,
epoch * _INDEX_LIMIT + bound).
"""

import dataclasses
from collections import Counter
from collections.abc import Iterator
from functools import reduce
from operator import or_

import numpy as np

from streamscale.api.connectors import OutputPart

_INDEX_LIMIT = 1 << 24
_UNKNOWN_BOUND = _INDEX_LIMIT - 1
# No custom sink's call has this index, so their cursors do not hide the remaining records.
_REMAINDER_CALL_INDEX = -1

_OWNER = """(
    SELECT concat_ws('/', 'transaction:chunks', {cluster_id}, {term_id}, identity)
    FROM pg_identify_object('pg_class'::regclass, to_regclass({name}), 0)
)"""
SELECT_BOUND = f"""(
    SELECT max(epoch) FROM {{cursors}} WHERE cluster_id = {_OWNER} AND job = {{job}}
    AND sink = concat_ws('/', {{part_index}}, split_part(sink, '/', 2), {{sink}})
)"""


def get_bound_epoch(encoded_bound: int | None) -> int:
    return (encoded_bound or 0) // _INDEX_LIMIT


def number_legacy_calls(parts: list[OutputPart]) -> Iterator[OutputPart]:
    """Give each part the lowest call index that no earlier one with one of its key groups has."""
    masks = Counter[int]()  # by key group; a bit for each index
    for part in parts:
        assert part.custom_publication
        key_groups = np.unique(part.key_groups if len(part.key_groups) else part.custom_publication.key_groups)
        mask = reduce(or_, map(masks.__getitem__, key_groups.tolist()))
        index = (~mask & (mask + 1)).bit_length() - 1
        masks.update(dict.fromkeys(key_groups.tolist(), 1 << index))
        yield dataclasses.replace(
            part,
            key_groups=np.resize(key_groups, len(part.batch)),
            custom_publication=part.custom_publication._replace(key_groups=key_groups),
            call_index=index,
        )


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
