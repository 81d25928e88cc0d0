"""Counts the bytes that the workers of a wide job upload in each checkpoint, per changed key.

python -m benchmarks.state.count_uploads

Real state stores of about 1 MB run in one process. Nothing is stored, because state moves only by handover.
"""

import argparse
import tempfile
from pathlib import Path

import numpy as np

from streamscale.checkpoint.catalog import SegmentCatalog
from streamscale.checkpoint.references import ObjectRange, SegmentRef
from streamscale.engine.state.disk_quota import DiskQuota
from streamscale.engine.state.layout import RowLayout
from streamscale.engine.state.store import StateStore
from streamscale.graph.assignment import Slot
from streamscale.graph.balancing import build_assignment
from streamscale.graph.key_groups import get_key_groups, hash_keys
from streamscale.storage.directory import DirectoryStore

SCHEMA = {"count": "int64", "digest": "uint64", "payload": "bytes"}
ROW_BYTES = RowLayout(SCHEMA, 1).dtype.itemsize
PAYLOAD = bytes(200)
# The stores hold a quarter of an operator with a million keys.
KEY_COUNT = 1_000_000
KEY_GROUP_COUNT = 4096
OWNED_KEY_GROUP_COUNT = 1024
WORKER_COUNTS = [48, 54, 60, 66, 44, 36]
STEADY_CHECKPOINT_COUNT = 150
CHECKPOINTS_PER_RESCALE = 6


class WideOperator:
    def __init__(self, directory, update_fraction):
        self._random = np.random.default_rng(0)
        self._hashes, self._tags = hash_keys(np.arange(KEY_COUNT))
        self._key_groups = get_key_groups(self._hashes, KEY_GROUP_COUNT)
        self._update_count = int(update_fraction * KEY_COUNT)
        self._catalog, self._assignment, self._epoch = SegmentCatalog(), None, 0
        self._owners = self._assign_owners(WORKER_COUNTS[0])
        quota, object_store = DiskQuota(directory, 1 << 40), DirectoryStore(directory)
        self.stores = [
            StateStore("count", SCHEMA, KEY_GROUP_COUNT, directory, quota, object_store, lambda: None)
            for _ in range(max(WORKER_COUNTS))
        ]
        for worker, store in enumerate(self.stores):
            store.restore(0, self._owners == worker, [], True)
        self._run_checkpoint(np.arange(KEY_COUNT), True)

    def run_checkpoints(self, checkpoint_count, allow_new_bases=True):
        """Return a sample for each checkpoint. Keys follow a Zipf distribution with exponent 0.5."""
        draws = (KEY_COUNT * self._random.random(self._update_count) ** 2 for _ in range(checkpoint_count))
        return [self._run_checkpoint(np.bincount(keys.astype(int)).nonzero()[0], allow_new_bases) for keys in draws]

    def run_rescale(self, worker_count):
        samples = self.run_checkpoints(CHECKPOINTS_PER_RESCALE - 1, False)
        old_owners, self._owners = self._owners, self._assign_owners(worker_count)
        for receiver, store in enumerate(self.stores):
            added, chunks = (self._owners == receiver) & (old_owners != receiver), []
            for sender in np.unique(old_owners[added]):
                chunks += self.stores[sender].export_handover(added & (old_owners == sender), 0)
            store.accept_handover(added, self._epoch, chunks)
        samples += self.run_checkpoints(1, False)
        for worker, store in enumerate(self.stores):
            store.drop_unowned(self._owners == worker)
        return samples

    def _assign_owners(self, worker_count):
        placement = {"count": tuple(Slot("node", index) for index in range(worker_count))}
        self._assignment = build_assignment(1, placement, OWNED_KEY_GROUP_COUNT, self._assignment, {})
        return np.append(self._assignment.get_owners("count"), np.full(KEY_GROUP_COUNT - OWNED_KEY_GROUP_COUNT, -1))

    def _run_checkpoint(self, keys, allow_new_bases):
        """Return the bytes per changed key, and a restore's segments per worker, rows per key and byte ratio."""
        self._epoch += 1
        key_owners, written = self._owners[self._key_groups[keys]], []
        for worker, store in enumerate(self.stores):
            store.begin_epoch(self._epoch)
            store_keys = keys[key_owners == worker]
            rows, is_new = store.find_rows(self._hashes[store_keys], self._tags[store_keys])
            store.write("count", rows, store.read("count", rows) + 1)
            store.write("digest", rows, self._random.integers(2**64, size=len(rows), dtype=np.uint64))
            store.write_bytes("payload", rows[is_new], [PAYLOAD] * is_new.sum())
            segments = store.checkpoint(allow_new_bases, lambda _, content: describe_location(content))
            written += [SegmentRef(info, describe_location(content)) for info, content in segments]
            store.commit(self._epoch)
            while store.poll():
                pass
        self._catalog.add_segments(written)
        masks = [self._owners == worker for worker in range(self._owners.max() + 1)]
        live = [each for owned in masks for each in self._catalog.select_live_fractions("count", owned)[0]]
        key_count = KEY_COUNT * OWNED_KEY_GROUP_COUNT / KEY_GROUP_COUNT
        return (
            sum(segment.location.length for segment in written) / np.count_nonzero(key_owners >= 0),
            len(live) / len(masks),
            sum(fraction * each.info.row_count for each, fraction in live) / key_count,
            sum(fraction * each.location.length for each, fraction in live) / key_count / (ROW_BYTES + len(PAYLOAD)),
        )


def describe_location(content):
    return content if isinstance(content, ObjectRange) else ObjectRange("", 0, len(content))


def print_samples(label, samples):
    columns = zip(["uploaded", "segments", "rows", "bytes"], np.transpose(samples), strict=True)
    print(f"{label}:", ", ".join(f"{name} {each.mean():.2f} (max {each.max():.1f})" for name, each in columns))


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--update-fractions", type=float, nargs="+", default=[0.03, 0.15], help="events per key")
    parser.add_argument("--rescale-gap", type=int, default=20, help="the checkpoints between two rescales")
    arguments = parser.parse_args()
    for fraction in arguments.update_fractions:
        with tempfile.TemporaryDirectory() as directory:
            operator = WideOperator(Path(directory), fraction)
            samples = operator.run_checkpoints(STEADY_CHECKPOINT_COUNT)
            print_samples(f"{fraction} steady", samples[STEADY_CHECKPOINT_COUNT // 3 :])
            samples = []
            for worker_count in WORKER_COUNTS[1:]:
                samples += operator.run_rescale(worker_count) + operator.run_checkpoints(arguments.rescale_gap)
            print_samples(f"{fraction} rescaling", samples)
            for store in operator.stores:
                store.close()


if __name__ == "__main__":
    main()
