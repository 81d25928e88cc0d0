"""What a worker has recently done for each forward group. The coordinator plans shifts from these samples.

They are packed, because a wide job sends thousands a second, which an agent only concatenates.
"""

import struct
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

# An agent sends the samples with its next EpochDone, but no later than when one worker has finished this many epochs.
MAX_UNSENT_EPOCH_COUNT = 3


class WorkSample(NamedTuple):
    generation: int
    group_index: int  # in the assignment's placement
    worker_index: int  # see graph/shifts.py
    epoch: int  # the one that the worker has just finished
    busy_s: float  # wall-clock time, so it includes what the host and other threads took
    record_count: float  # summed over the group's operators
    read_wait_s: float  # within tasks, for values that are not local
    # The time for sending or receiving loans, and their key groups. Likewise for returns.
    loan_s: float
    loan_count: float
    return_s: float
    return_count: float
    # The bytes of the values that its operators have read, and of those that it has sent to borrowers.
    read_bytes: float = 0.0
    served_bytes: float = 0.0


_FORMAT = "IHHQfffffffff"
_PACKER = struct.Struct(f"<{_FORMAT}")
_DTYPE = np.dtype([(name, f"<{code}") for name, code in zip(WorkSample._fields, _FORMAT, strict=True)])


def encode_sample(sample: WorkSample) -> bytes:
    return _PACKER.pack(*sample)


def decode_samples(content: bytes) -> NDArray[np.void]:
    return np.frombuffer(content, _DTYPE)
