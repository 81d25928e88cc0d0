"""Lets a shard's commits of one tick share a log entry. No I/O. See journal/fleet-store-requests.md."""

from collections.abc import Iterable, Mapping

from streamscale.checkpoint.manifest import JobCommit
from streamscale.cluster.coordinator.job import JobMachine
from streamscale.cluster.coordinator.states import Running


def can_delay_entry(
    commits: Iterable[JobCommit], jobs: Mapping[str, JobMachine], shard_job_names: Iterable[str], now_s: float
) -> bool:
    """Return whether another job's long epoch will soon end, and each of commits can wait for it.

    A waiting job becomes lagging within about a second, which ends the delay.
    """
    return all(
        commit.checkpoint and not (commit.deployment or commit.rescale) and _is_steady(jobs.get(commit.job), now_s)
        for commit in commits
    ) and any(_has_open_long_epoch(job := jobs.get(name)) and _is_steady(job, now_s) for name in shard_job_names)


def _is_steady(job: JobMachine | None, now_s: float) -> bool:
    return job is not None and isinstance(job.state, Running) and not job.is_lagging(now_s)


def _has_open_long_epoch(job: JobMachine | None) -> bool:
    if job is None or not isinstance(job.state, Running):
        return False
    attempt = job.state.attempt
    return attempt.long_epochs.spacing_s > 1 and attempt.epochs.get_oldest_epoch() is not None
