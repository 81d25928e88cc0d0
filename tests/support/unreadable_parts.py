import msgspec

from streamscale.records.batch import Batch
from streamscale.records.encoding import encode_batch


def encode_unreadable_part(dtype):
    """Return a part of one record, as release 0.4 wrote it for a converted mixed column ("numbers") or complex one."""
    stored = msgspec.msgpack.decode(encode_batch(Batch.from_columns([0], 0, cents=[1250])))
    stored["types"][-1][0] = dtype
    return msgspec.msgpack.encode(stored | {"version": 2})
