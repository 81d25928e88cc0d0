"""Drives several stores as a coordinator and its workers would, beside a dictionary of the expected state."""

import itertools
import threading
import time
from concurrent.futures import wait
from functools import partial

import numpy as np

from streamscale.checkpoint.catalog import SegmentCatalog
from streamscale.checkpoint.references import ObjectRange, SegmentRef
from streamscale.engine.state.disk_quota import DiskQuota
from streamscale.engine.state.lent_values import Lender, LenderError
from streamscale.engine.state.store import StateStore
from streamscale.graph.key_groups import get_key_groups, hash_keys
from streamscale.graph.watermark import Watermark
from streamscale.storage.directory import DirectoryStore

SCHEMA = {"key": "int64", "due": "int64", "payload": "bytes", "name": "bytes"}
KEY_GROUP_COUNT = 16
WORKER_COUNT = 3
NO_BORROWER = -1


class StoreCluster:
    def __init__(self, directory, seed=0):
        self.directory = directory
        self.disk_bytes = 1 << 40  # of the one node that holds all stores
        self.random = np.random.default_rng(seed)
        self.object_store = DirectoryStore(directory / "objects").initialize()
        self.object_store.read_thread_count = 16  # as on S3
        self.catalog = SegmentCatalog()
        self.owners = np.arange(KEY_GROUP_COUNT) % WORKER_COUNT
        self.borrowers = np.full(KEY_GROUP_COUNT, NO_BORROWER)
        self.shift_probability = 0.0  # of each key group, after a checkpoint
        self.copying_workers = set()  # those that download all values of their loans
        self.remote_value_count = 0  # that borrowers have read
        self.moved_epochs = np.zeros(KEY_GROUP_COUNT, int)  # the checkpoint after which each last moved in a shift
        self.continued_loan_count = 0
        self.epoch = 0
        self.uses_patches = False  # whether payloads are PatchedValues that change by small edits
        self.object_indexes = itertools.count()
        self.upload_probability = 1.0  # that background uploads finish before the next checkpoint
        self.uploads_allowed = threading.Event()
        self.last_epochs = {}  # by path, for the background uploads of this attempt
        self.expected = {}  # key -> (due, payload, name)
        self.committed = (0, {}, self.owners)
        self.uncommitted = []
        self.stores = [self.create_store(worker) for worker in range(WORKER_COUNT)]
        self.restore(self.owners)

    def create_store(self, worker, schema=SCHEMA):
        directory = self.directory / "node" / f"worker-{worker}"
        quota = DiskQuota(self.directory / "node", self.disk_bytes)
        return StateStore("count", schema, KEY_GROUP_COUNT, directory, quota, self.object_store, lambda: None)

    def replace_store(self, worker):
        self.stores[worker].close()
        self.stores[worker] = self.create_store(worker)
        self.moved_epochs[(self.owners == worker) | (self.borrowers == worker)] = np.iinfo(int).max

    def replace_all_stores(self):
        for worker in range(WORKER_COUNT):
            self.replace_store(worker)

    def limit_disk(self, disk_bytes):
        self.disk_bytes = disk_bytes
        self.replace_all_stores()
        self.restore(self.owners)

    def route_keys(self, keys):
        keys = np.array(keys, np.int64)
        key_owners = np.where(self.borrowers == NO_BORROWER, self.owners, self.borrowers)[
            get_key_groups(hash_keys(keys)[0], KEY_GROUP_COUNT)
        ]
        return [(store, keys[key_owners == worker]) for worker, store in enumerate(self.stores)]

    def run_epoch(self, keys, payload_bytes=None, rewrite_fraction=0.0, delete_fraction=0.0):
        self.epoch += 1
        for store, store_keys in self.route_keys(keys):
            store.begin_epoch(self.epoch)
            # These values are requested before they are rewritten, moved or rolled back.
            store.request_values(*hash_keys(store_keys[::2]), self.epoch + 3)
            rows, is_new = store.find_rows(*hash_keys(store_keys))
            assert is_new.tolist() == [key not in self.expected for key in store_keys.tolist()]
            states = [self.expected.get(key, (0, b"", b"")) for key in store_keys.tolist()]
            assert self.read_states(store, rows) == states
            columns = [self.random.integers(1000, size=len(rows)).tolist()]
            store.write("key", rows, store_keys)
            store.write("due", rows, columns[0])
            for column_index, column in enumerate(["payload", "name"], start=1):
                values = [state[column_index] for state in states]
                rewritten = np.flatnonzero(is_new | (self.random.random(len(rows)) < rewrite_fraction))
                if self.uses_patches and column == "payload":
                    for index in rewritten:
                        values[index] = edit_value(values[index], self.random)
                    store.open_patched_values(column, rows).write_values(values)
                else:
                    for index in rewritten:
                        values[index] = self.random.bytes(payload_bytes or self.random.choice([0, 5, 13, 14, 80, 120]))
                    store.write_bytes(column, rows[rewritten], [values[index] for index in rewritten])
                columns.append(values)
            self.expected.update(zip(store_keys.tolist(), zip(*columns, strict=True), strict=True))
            is_deleted = self.random.random(len(rows)) < delete_fraction
            store.delete(rows[is_deleted])
            for key in store_keys[is_deleted].tolist():
                del self.expected[key]

    def write_segment(self, content):
        path = f"{next(self.object_indexes)}.segment"
        (self.directory / "objects" / path).write_bytes(b"prefix" + content)
        return ObjectRange(path, len(b"prefix"), len(content))

    def upload_compaction(self, last_epoch, content):
        assert self.uploads_allowed.wait(120)
        location = self.write_segment(content)
        self.last_epochs[location.path] = last_epoch
        return location

    def finish_uploads(self):
        self.uploads_allowed.set()
        wait([store._writer._compaction.segments for store in self.stores if store._writer._compaction])
        self.uploads_allowed.clear()

    def checkpoint(self, allow_new_bases=True):
        if self.random.random() < self.upload_probability:
            self.finish_uploads()
        segments = [
            SegmentRef(info, self.write_segment(content) if isinstance(content, bytes) else content)
            for store in self.stores
            for info, content in store.checkpoint(allow_new_bases, self.upload_compaction)
        ]
        self.uncommitted.append((self.epoch, dict(self.expected), self.owners, segments))
        return segments

    def commit(self, checkpoint_count=None, notify=True):
        for _ in range(len(self.uncommitted[:checkpoint_count])):
            *self.committed, segments = self.uncommitted.pop(0)
            self.catalog.add_segments(segments)
            for store in self.stores if notify else []:
                store.commit(self.committed[0])

    def run_checkpoint(self, keys, **options):
        self.run_epoch(keys, **options)
        segments = self.checkpoint()
        self.commit()
        return segments

    def collect_garbage(self):
        live_paths = self.catalog.get_paths()
        live_paths |= {segment.location.path for *_, segments in self.uncommitted for segment in segments}
        for path in (self.directory / "objects").glob("*.segment"):
            if path.name not in live_paths and self.last_epochs.get(path.name, 0) <= self.committed[0]:
                path.unlink()

    def restore(self, owners, lazy=True, continues_loans=False):
        self.epoch, expected, committed_owners = self.committed
        is_continued = (self.moved_epochs < self.epoch) & (owners == self.owners) & (self.borrowers != NO_BORROWER)
        is_continued &= continues_loans and committed_owners is self.owners
        self.borrowers = np.where(is_continued, self.borrowers, NO_BORROWER)
        self.committed, self.moved_epochs[:] = (self.epoch, expected, owners), 0
        self.expected, self.owners, self.uncommitted = dict(expected), owners, []
        for worker, store in enumerate(self.stores):
            owned, held = owners == worker, np.where(is_continued, self.borrowers, owners) == worker
            if not store.can_continue_loans(self.epoch, owned, held):
                assert self.disk_bytes < 1 << 20, "only a full disk deletes the values that a rollback needs"
                return self.restore(owners, lazy)
            store.restore(self.epoch, owned, self.catalog.select_segments("count", owned), lazy, held)
            if worker in self.copying_workers:
                store.copy_borrowed_values(held & ~owned)
        self.continued_loan_count += int(is_continued.sum())

    def prefetch(self, owners, after_epoch=0):
        epoch = self.committed[0]
        for worker, store in enumerate(self.stores):
            added = (owners == worker) & (self.owners != worker) & (self.borrowers != worker)
            store.prefetch(added, epoch, self.catalog.select_segments("count", added, after_epoch))
        return epoch

    def skip_prefetch(self, owners):
        for worker, store in enumerate(self.stores):
            store.prefetch((owners == worker) & (self.owners != worker), 0, [])

    def wait_for_prefetch(self, epoch):
        self.poll_until(lambda: all(store.prefetched_epoch == epoch for store in self.stores))

    def poll_until(self, condition):
        deadline_s = time.monotonic() + 60
        while not condition():
            assert time.monotonic() < deadline_s
            if not sum(store.poll() for store in self.stores):
                time.sleep(0.001)

    def export_chunks(self, export, senders, owners, since_epoch):
        chunks = [[] for _ in self.stores]
        for sender, store in enumerate(self.stores):
            for receiver in set(range(WORKER_COUNT)) - {sender}:
                moved = (senders == sender) & (owners == receiver) & (self.owners != receiver)
                chunks[receiver] += export(store, moved & (self.borrowers != receiver), since_epoch)
        return chunks

    def prefetch_from_owners(self, owners, since_epoch):
        epoch = self.committed[0]
        chunks = self.export_chunks(StateStore.export_changes, self.owners, owners, since_epoch)
        for worker, store in enumerate(self.stores):
            added = (owners == worker) & (self.owners != worker) & (self.borrowers != worker)
            store.prefetch_chunks(added, epoch, chunks[worker])
        return epoch

    def switch_owners(self, owners, since_epoch):
        """Borrowers hand over the key groups whose owner changes, or keep them."""
        holders = np.where(self.borrowers == NO_BORROWER, self.owners, self.borrowers)
        chunks = self.export_chunks(StateStore.export_handover, holders, owners, since_epoch)
        for receiver, store in enumerate(self.stores):
            store.accept_handover((owners == receiver) & (self.owners != receiver), self.epoch, chunks[receiver])
        self.owners, self.borrowers = owners, np.where(self.owners == owners, self.borrowers, NO_BORROWER)
        return sum(len(chunk) for received in chunks for chunk in received)

    def drop_unowned(self):
        for worker, store in enumerate(self.stores):
            store.drop_unowned(self.owners == worker)

    def shift_key_groups(self, borrowers):
        """A key group that has a borrower must keep it or return."""
        messages = []
        for sender, receiver in itertools.permutations(range(WORKER_COUNT), 2):
            store, is_changed = self.stores[sender], borrowers != self.borrowers
            if (returned := is_changed & (self.borrowers == sender) & (self.owners == receiver)).any():
                messages.append((self.stores[receiver].accept_return, store.return_key_groups(returned)))
            if (lent := is_changed & (self.owners == sender) & (borrowers == receiver)).any():
                lender = Lender(str(sender), partial(self.read_lent_values, store))
                borrow = partial(
                    self.stores[receiver].borrow_key_groups, copies_values=receiver in self.copying_workers
                )
                messages.append((borrow, store.lend_key_groups(lent), lender))
        for function, *arguments in messages:
            function(*arguments)
        self.moved_epochs[borrowers != self.borrowers] = self.epoch
        self.borrowers = borrowers.copy()

    def download_warm_copy(self, worker, key_groups):
        return self.stores[worker].download_warm_copy(key_groups, self.catalog.select_segments("count", key_groups))

    def read_lent_values(self, store, field_name, rows):
        self.remote_value_count += len(rows)
        try:
            return b"".join(store.read_lent_values(field_name, rows))
        except LookupError as error:
            raise LenderError("lender", str(error)) from error

    def verify_state(self, due_limit=1000):
        for store, keys in self.route_keys(list(self.expected)):
            firsts_ms, _, counts = store.open_due_index("due").count_rows(due_limit, due_limit + 5)
            rows = store.open_due_index("due").find_rows(Watermark(due_limit))
            assert counts[firsts_ms <= due_limit].sum() == len(rows)
            actual = dict(zip(store.read("key", rows).tolist(), self.read_states(store, rows), strict=True))
            expected = {key: self.expected[key] for key in keys.tolist()}
            assert len(actual) == len(rows)
            assert actual == {key: state for key, state in expected.items() if state[0] <= due_limit}
            expected_bytes = sum(88 + len(payload) + len(name) for _, payload, name in expected.values())
            if self.uses_patches:
                assert expected_bytes / 1.5 <= store.get_key_group_bytes().sum() <= 4 * expected_bytes
            else:
                assert store.get_key_group_bytes().sum() == expected_bytes

    def read_states(self, store, rows):
        payloads = (
            store.open_patched_values("payload", rows).values
            if self.uses_patches
            else store.read_bytes("payload", rows)
        )
        return list(zip(store.read("due", rows).tolist(), payloads, store.read_bytes("name", rows), strict=True))

    def get_live_bytes(self):
        return sum(store.get_key_group_bytes().sum() for store in self.stores)

    def get_disk_bytes(self, pattern="worker-*"):
        return sum(path.stat().st_size for path in self.directory.glob(f"node/{pattern}/**/*") if path.is_file())


def edit_value(value, random):
    """Replace, insert, delete or repeat a few short ranges. Some results are equal to value, and some unrelated."""
    if not value or random.random() < 0.05:
        return random.bytes(random.choice([0, 10, 90, 400, 400, 900]))
    for _ in range(random.integers(3)):
        start = random.choice([0, len(value), random.integers(len(value) + 1)])
        inserted = random.bytes(random.choice([0, 1, 30])) if random.random() < 0.8 else value[5:45]
        value = value[:start] + inserted + value[start + random.choice([0, 1, 20]) :]
    return value
