"""Simulates the epoch pacer on eight stages of hundreds of workers. See journal/wide-{rescale,catch-up,pacing}.md.

Usage: python experiments/wide_pacing.py
A worker's records in an epoch are Poisson distributed, and each stage waits for the slowest worker of the one before.
"""

import math
from collections import deque

import numpy as np

from streamscale.cluster.coordinator.epochs.pacing import EpochPacer
from streamscale.protocol.worker import EpochDone, OriginReport

WORKER_COUNTS = (240, 250, 440, 310, 430, 480, 420, 300)
RECORDS_PER_EVENT = (1, 1, 1, 1, 1.9, 1.14, 0.68, 0.2)
HOP_S = 0.01
FIXED_COST_S = 0.004
MEAN_CORE_WAIT_S = 0.002
LOSS_AT_S, DETECTION_S, RESTORE_S, DURATION_S = 60, 1.3, 1.5, 180


def simulate_job(capacity, utilization, source_skew=1.0, min_limit_fraction=0.85, seed=1):
    """Return (time, freshness, epoch latency) before each commit. capacity is in events/s. The job rolls back once.

    One source has source_skew times the mean traffic. With a min_limit_fraction of 1, all have the same record limit.
    """
    generator, pacer, recent_work_s = np.random.default_rng(seed), EpochPacer(), np.zeros(sum(WORKER_COUNTS))
    pacer.configure(1.0, len(WORKER_COUNTS), {"events": WORKER_COUNTS[0]}, sum(WORKER_COUNTS))
    shares = [generator.normal(1, 0.012, count) / count for count in WORKER_COUNTS]
    free_at_s = [np.zeros(count) for count in WORKER_COUNTS]
    running, source_reports, samples = deque(), deque(), []
    shares[0][0] = source_skew / WORKER_COUNTS[0]
    source_rates, read_until_s = shares[0] * capacity * utilization, np.zeros(WORKER_COUNTS[0])
    now_s = started_s = epoch = 0
    committed_until_s, loss_at_s = read_until_s, LOSS_AT_S
    while now_s < DURATION_S:
        if now_s >= loss_at_s:
            now_s, loss_at_s, read_until_s = now_s + DETECTION_S, math.inf, committed_until_s
            running, source_reports = deque(), deque()
            free_at_s = [np.full(count, now_s + RESTORE_S * (stage > 0)) for stage, count in enumerate(WORKER_COUNTS)]
            pacer.start_attempt()
            pacer.catch_up.record_rollback(now_s - committed_until_s.min())
        start_s = pacer.get_next_start_s(len(running)) if pacer.can_admit_epoch(len(running), 0) else math.inf
        if source_reports and source_reports[0][0] <= min(start_s, running[0][0]):
            now_s, unread = source_reports.popleft()
            pacer.record_backlog(np.count_nonzero(unread), unread.max())
            continue
        if running and running[0][0] <= start_s:
            now_s, cut_s, checkpoint_until_s, measurement = running.popleft()
            pacer.record_epoch(*measurement)
            if checkpoint_until_s is not None:
                samples.append((now_s, now_s - committed_until_s.min(), now_s - cut_s))
                committed_until_s = checkpoint_until_s
                pacer.catch_up.record_commit(min(cut_s, committed_until_s.min()), cut_s, now_s, 5.0)
            continue
        now_s, epoch = max(now_s, start_s), epoch + 1
        backlogs = (np.maximum(now_s, free_at_s[0]) - read_until_s) * source_rates
        limits = pacer.get_record_limits(epoch)["events"]
        if pacer.max_unread_count:
            limits *= np.clip((started_s - read_until_s) * source_rates / pacer.max_unread_count, min_limit_fraction, 1)
        read_counts = np.minimum(backlogs, limits)
        event_count = read_counts.sum()
        read_until_s = read_until_s + read_counts / source_rates
        end_s, work_s = now_s, []
        for stage, ratio in enumerate(RECORDS_PER_EVENT):
            counts = generator.poisson(event_count * ratio * shares[stage]) if stage else read_counts
            overheads_s = FIXED_COST_S + generator.exponential(MEAN_CORE_WAIT_S, len(counts))
            work_s.append(overheads_s + counts * WORKER_COUNTS[stage] / capacity / ratio)
            free_at_s[stage] = np.maximum(free_at_s[stage], end_s) + work_s[-1]
            end_s = free_at_s[stage].max() + HOP_S
        busiest_s = np.concatenate(work_s)[recent_work_s.argmax()]
        recent_work_s = 0.9 * recent_work_s + np.concatenate(work_s)
        unread_count = (backlogs - read_counts).sum()
        origin = OriginReport(busiest_s, math.ceil(read_counts.max()), event_count, unread_count)
        report = EpochDone(1, epoch, busiest_s, origins={"events": origin}, unread_count=unread_count)
        source_reports.append((free_at_s[0].max() + HOP_S, backlogs - read_counts))
        running.append((end_s, now_s, read_until_s if pacer.start_epoch(now_s) else None, (report, now_s - started_s)))
        started_s = now_s
    return np.array(samples).T


def describe_run(times_s, freshness_s, latencies_s):
    is_steady, is_late = (times_s > LOSS_AT_S - 30) & (times_s < LOSS_AT_S), freshness_s > 5
    over_s = np.minimum(np.diff(times_s, prepend=0), freshness_s - 5)[is_late].sum()
    return (
        f"steady freshness {freshness_s[is_steady].max():.2f} s, at most {freshness_s.max():.1f} s, "
        f"{over_s:.1f} s over the target with epochs of {latencies_s[is_late].mean():.1f} s"
    )


if __name__ == "__main__":
    for capacity in (230_000, 2_000_000):
        for utilization in (0.65, 0.75, 0.8, 0.84):
            print(f"{capacity=} {utilization=}: {describe_run(*simulate_job(capacity, utilization))}")
    for source_skew in (1.09, 1.2):
        for min_limit_fraction in (1.0, 0.85):
            run = simulate_job(230_000, 0.75, source_skew, min_limit_fraction)
            print(f"{source_skew=} {min_limit_fraction=}: {describe_run(*run)}")
