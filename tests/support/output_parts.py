"""Output parts for tests that call a sink directly."""

import numpy as np

from streamscale import Batch, OutputPart


def build_part(epoch, records, part_index=0, keys=None, times_ms=0, **fields):
    """By default, every record has the key "key"."""
    batch = Batch.from_records(["key"] * len(records) if keys is None else keys, times_ms, records)
    fields = {"cluster_id": "cluster", "term_id": "first", "max_rejection_count": 100} | fields
    return OutputPart("job", "sink", epoch, part_index, batch, np.zeros(len(records), int), **fields)
