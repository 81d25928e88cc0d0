"""Seeded interleavings of commits, rescales and recoveries, with and without each safety check."""

from collections import Counter

import pytest

from streamscale.checkpoint.log import ManifestLog
from streamscale.checkpoint.versioning import StoredFormatError
from streamscale.cluster.coordinator import job
from streamscale.cluster.coordinator.context import JobContext
from streamscale.cluster.coordinator.core import CoordinatorCore
from streamscale.cluster.coordinator.epochs.publication import PublicationQueue
from streamscale.cluster.coordinator.recovery.launch import Launch
from streamscale.cluster.coordinator.rescaling import requests
from streamscale.cluster.coordinator.workers import WorkerSet
from tests.cluster.coordinator.simulation.cluster import SimulatedCluster, parse_placement
from tests.cluster.coordinator.simulation.faults import count_rescales, run_random_faults

SEED_COUNT = 80
MAX_SEARCH_SEED_COUNT = 500


def test_promises_hold_under_random_faults():
    rescales = Counter()
    for seed in range(SEED_COUNT):
        print(f"seed {seed}")
        rescales += count_rescales(run_random_faults(seed))
    assert rescales.keys() >= {
        ("live", "completed", "commit"),
        ("live", "aborted", "reserve"),
        ("live", "aborted", "prefetch"),
        ("live", "aborted", "switch"),
        ("live", "refused", "reserve"),
        ("restart", "completed", "restore"),
    }


def find_request_error_without_generation_check(request, record, _generation):
    return requests.find_request_error(request, record, request.expected_generation)


# Name -> (owner, attribute, replacement without the check, the violation that must result).
REMOVED_CHECKS = {
    "term check": (ManifestLog, "_is_fenced", lambda *_: False, "commit is not in the log"),
    "commit before commands": (JobContext, "is_confirmed", lambda *_: True, "announced commit is not in the log"),
    "attempt of events": (job.JobMachine, "_is_current_attempt", lambda *_: True, "wrong output"),
    "stray workers": (WorkerSet, "stop_stray_workers", lambda *_: None, "outside the placement"),
    "publication order": (PublicationQueue, "get_publish_epoch", lambda _, epoch: epoch, "in the external sink"),
    "expected generation": (job, "find_request_error", find_request_error_without_generation_check, "stale request"),
    "bounds": (requests, "find_bounds_violation", lambda *_: None, "out of bounds"),
    "stale job record": (CoordinatorCore, "find_stale_records", lambda *_: [], "two outcomes"),
}


@pytest.mark.parametrize("check", REMOVED_CHECKS)
def test_removing_a_check_breaks_a_promise(monkeypatch, check):
    owner, attribute, replacement, expected_violation = REMOVED_CHECKS[check]
    monkeypatch.setattr(owner, attribute, replacement)
    for seed in range(MAX_SEARCH_SEED_COUNT):
        try:
            run_random_faults(seed)
        except (AssertionError, StoredFormatError) as error:
            if expected_violation in str(error):
                print(f"{check}: seed {seed}")
                return
    pytest.fail(f"no seed below {MAX_SEARCH_SEED_COUNT} gave {expected_violation!r}")


def recover_onto_worker_that_missed_commits():
    cluster = SimulatedCluster(seed=0)
    cluster.agents["c"].crash()
    cluster.agents["d"].crash()
    cluster.run_rescale(parse_placement("a0", "a0 a1"))
    cluster.scheduler.run_for(8)
    # The node comes back with its old workers, as if the command to stop them had been lost.
    stale_workers, stale_reservations = dict(cluster.agents["a"].workers), cluster.agents["a"].reservations
    cluster.agents["a"].pause(6)
    cluster.scheduler.run_for(12)
    cluster.agents["b"].crash()
    cluster.agents["a"].workers, cluster.agents["a"].reservations = stale_workers, stale_reservations
    cluster.scheduler.run_for(8)
    cluster.verify_promises()


def test_reusing_a_worker_that_missed_commits_breaks_a_promise(monkeypatch):
    recover_onto_worker_that_missed_commits()
    monkeypatch.setattr(Launch, "_get_min_attempt", lambda *_: 0)
    with pytest.raises(AssertionError, match="wrong output in the log"):
        recover_onto_worker_that_missed_commits()
