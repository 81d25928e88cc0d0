"""Packs one host's trace files into a small archive, and reads the archives of all hosts as tables."""

import zlib
from collections import defaultdict

import msgspec
import numpy as np

ARCHIVE_NAME = "trace.npz"
# Seconds are stored as integers of this unit.
TIME_UNIT_S = 0.001
# A critical path needs consecutive epochs.
EPOCH_BLOCK_LENGTH = 300
# Stored as differences between consecutive rows, which compress far better.
DIFFERENCED_COLUMNS = ("time_s", "epoch")


def pack_trace(trace_directory, output_directory, checkpoint_stride=1):
    """Keep the tasks of one in checkpoint_stride checkpoints, and the epochs of one in that many blocks."""
    columns = defaultdict(list)
    for path in trace_directory.glob("*.jsonl"):
        for line in path.read_bytes().split(b"\n")[:-1]:
            for kind, fields in msgspec.json.decode(line):
                if _is_kept(kind, fields, checkpoint_stride):
                    for name, value in {"process": int(path.stem), **fields}.items():
                        columns[kind, name].append(value)
    arrays = {f"{kind}.{name}": _encode_column(name, np.array(values)) for (kind, name), values in columns.items()}
    output_directory.mkdir(parents=True, exist_ok=True)
    np.savez_compressed(output_directory / ARCHIVE_NAME, **arrays)


def read_tables(directory):
    """Return a record array for each kind of event in the archives below directory, in the order of time_s."""
    parts = defaultdict(lambda: defaultdict(list))
    for path in directory.rglob(ARCHIVE_NAME):
        with np.load(path) as archive:
            for key, values in archive.items():
                kind, name = key.split(".")
                parts[kind][name].append(_decode_column(name, values))
    tables = {
        kind: np.rec.fromarrays([np.concatenate(each) for each in columns.values()], names=list(columns))
        for kind, columns in parts.items()
    }
    return {kind: table[table.time_s.argsort(kind="stable")] for kind, table in tables.items()}


def _is_kept(kind, fields, stride):
    """Every host selects the same events."""
    if kind == "task":
        return zlib.crc32(b"%d" % fields["epoch"]) % stride == 0
    return kind != "epoch" or fields["epoch"] // EPOCH_BLOCK_LENGTH % stride == 0


def _encode_column(name, values):
    if values.dtype.kind == "U":
        return np.strings.encode(values)
    values = np.round(values / TIME_UNIT_S if name.endswith("_s") else values).astype(np.int64)
    values = np.diff(values, prepend=0) if name in DIFFERENCED_COLUMNS else values
    # The upper bytes of all rows are then adjacent.
    return values.view(np.uint8).reshape(-1, 8).T.copy()


def _decode_column(name, values):
    if values.dtype.kind == "S":
        return np.strings.decode(values)
    values = values.T.copy().view(np.int64).ravel()
    values = values.cumsum() if name in DIFFERENCED_COLUMNS else values
    return values * TIME_UNIT_S if name.endswith("_s") else values
