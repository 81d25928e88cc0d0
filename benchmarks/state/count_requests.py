"""Counts the S3 requests of a restore after back-to-back rescales, with workers as small as a wide job's.

python -m benchmarks.state.count_requests {handover,prefetch}

Real state stores run in one process on a directory. Adjacent ranges count as one request, as they do on S3.
"""

import argparse
import tempfile
from pathlib import Path
from unittest import mock

import numpy as np

from streamscale.graph.assignment import Slot
from streamscale.graph.balancing import build_assignment
from streamscale.storage.base import merge_ranges
from tests.engine.state import cluster as cluster_module

KEY_COUNT = 24_000
KEY_GROUP_COUNT = 512
WORKER_COUNTS = [4, 6, 9, 12, 8, 11, 7, 12, 9, 12]
CHECKPOINTS_BETWEEN_RESCALES = 5
CHECKPOINTS_PER_RESCALE = 15


def run_checkpoints(cluster, checkpoint_count, allow_new_bases):
    for _ in range(checkpoint_count):
        cluster.run_epoch(cluster.random.choice(KEY_COUNT, KEY_COUNT // 40, replace=False), payload_bytes=100)
        cluster.checkpoint(allow_new_bases)
        cluster.commit()
        cluster.poll_until(lambda: not any(store.poll() for store in cluster.stores))


def count_restore_requests(cluster, worker):
    owned, store = cluster.owners == worker, cluster.create_store(worker)
    with mock.patch.object(cluster.object_store, "get_ranges", wraps=cluster.object_store.get_ranges) as get_ranges:
        store.restore(cluster.epoch, owned, cluster.catalog.select_segments("count", owned), lazy=False)
    assert np.array_equal(store.get_key_group_bytes(), cluster.stores[worker].get_key_group_bytes())
    store.close()
    return sum(len(merge_ranges(call.args[1])[0]) for call in get_ranges.call_args_list)


def iterate_owners():
    assignment = None
    for worker_count in WORKER_COUNTS:
        placement = {"count": tuple(Slot("node", index) for index in range(worker_count))}
        assignment = build_assignment(1, placement, KEY_GROUP_COUNT, assignment, {})
        yield assignment.get_owners("count")


def measure_requests(cluster, mode):
    initial_owners, *later_owners = iterate_owners()
    cluster.restore(initial_owners)
    cluster.run_checkpoint(range(KEY_COUNT), payload_bytes=100)
    for owners in later_owners:
        since_epoch = 0
        if mode == "prefetch":
            cluster.wait_for_prefetch(since_epoch := cluster.prefetch(owners))
        run_checkpoints(cluster, CHECKPOINTS_PER_RESCALE, False)
        cluster.switch_owners(owners, since_epoch)
        run_checkpoints(cluster, 1, False)
        cluster.drop_unowned()
        run_checkpoints(cluster, CHECKPOINTS_BETWEEN_RESCALES, True)
        workers = np.unique(owners)
        segment_counts = [len(cluster.catalog.select_segments("count", owners == worker)) for worker in workers]
        request_counts = [count_restore_requests(cluster, worker) for worker in workers]
        print(
            f"{len(workers)} workers, each with {np.mean(segment_counts):.0f} segments (at most {max(segment_counts)}) "
            f"and {np.mean(request_counts):.0f} requests (at most {max(request_counts)})"
        )
    cluster.verify_state()
    print(f"{sum(path.stat().st_size for path in cluster.directory.glob('objects/*.segment')) / 1e6:.0f} MB uploaded")


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("mode", choices=("handover", "prefetch"), help="how most of the moved state travels")
    cluster_module.WORKER_COUNT, cluster_module.KEY_GROUP_COUNT = max(WORKER_COUNTS), KEY_GROUP_COUNT
    with tempfile.TemporaryDirectory() as directory:
        measure_requests(cluster_module.StoreCluster(Path(directory)), parser.parse_args().mode)
