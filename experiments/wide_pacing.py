"""Simulates the epoch pacer on eight stages of hundreds of workers. See journal/wide-{rescale,catch-up}.md.

Usage: python experiments/wide_pacing.py
A worker's records in an epoch are Poisson distributed, and each stage waits for the slowest worker of the one before.
"""

import math
from collections import deque

import numpy as np

from streamscale.cluster.coordinator.pacing import EpochPacer
from streamscale.engine.protocol import EpochDone, OriginReport

WORKER_COUNTS = (240, 250, 440, 310, 430, 480, 420, 300)
RECORDS_PER_EVENT = (1, 1, 1, 1, 1.9, 1.14, 0.68, 0.2)
HOP_S = 0.04
FIXED_COST_S = 0.004
STALL_AT_S, STALL_S, DURATION_S = 90, 7, 240


def simulate_job(capacity, utilization, source_skew=1.0, min_limit_fraction=0.85):
    """Return (time, freshness) before each commit. capacity is in events/s. The job stalls once.

    One source has source_skew times the mean traffic. With a min_limit_fraction of 1, all have the same record limit.
    """
    generator, pacer, recent_work_s = np.random.default_rng(1), EpochPacer(), np.zeros(sum(WORKER_COUNTS))
    pacer.configure(1.0, len(WORKER_COUNTS), {"events": WORKER_COUNTS[0]}, sum(WORKER_COUNTS))
    shares = [generator.normal(1, 0.015, count) / count for count in WORKER_COUNTS]
    free_at_s = [np.zeros(count) for count in WORKER_COUNTS]
    running, source_reports, samples = deque(), deque(), []
    shares[0][0] = source_skew / WORKER_COUNTS[0]
    source_rates, read_until_s = shares[0] * capacity * utilization, np.zeros(WORKER_COUNTS[0])
    now_s = started_s = committed_until_s = epoch = 0
    while now_s < DURATION_S:
        start_s = pacer.get_next_start_s(len(running)) if pacer.can_admit_epoch(len(running), 0) else math.inf
        if STALL_AT_S < max(start_s, now_s) < STALL_AT_S + STALL_S:
            start_s = STALL_AT_S + STALL_S
        if source_reports and source_reports[0][0] <= min(start_s, running[0][0]):
            now_s, unread = source_reports.popleft()
            pacer.record_backlog(np.count_nonzero(unread), unread.max())
            continue
        if running and running[0][0] <= start_s:
            now_s, checkpoint_until_s, measurement = running.popleft()
            pacer.record_epoch(*measurement)
            if checkpoint_until_s:
                samples.append((now_s, now_s - committed_until_s))
                committed_until_s = checkpoint_until_s
            continue
        now_s, epoch = max(now_s, start_s), epoch + 1
        backlogs, limits = (now_s - read_until_s) * source_rates, pacer.get_record_limits(epoch)["events"]
        if pacer.max_unread_count:
            limits *= np.clip((started_s - read_until_s) * source_rates / pacer.max_unread_count, min_limit_fraction, 1)
        read_counts = np.minimum(backlogs, limits)
        event_count = read_counts.sum()
        read_until_s += read_counts / source_rates
        end_s, work_s = now_s, []
        for stage, ratio in enumerate(RECORDS_PER_EVENT):
            counts = event_count * ratio * shares[stage]
            record_cost_s = WORKER_COUNTS[stage] / capacity / ratio
            work_s.append(FIXED_COST_S + (generator.poisson(counts) if stage else read_counts) * record_cost_s)
            free_at_s[stage] = np.maximum(free_at_s[stage], end_s) + work_s[-1]
            end_s = free_at_s[stage].max() + HOP_S
        busiest_s = np.concatenate(work_s)[recent_work_s.argmax()]
        recent_work_s = 0.9 * recent_work_s + np.concatenate(work_s)
        origin = OriginReport(busiest_s, math.ceil(read_counts.max()), event_count, (backlogs - read_counts).sum())
        measurement = EpochDone(1, epoch, busiest_s, origins={"events": origin}), now_s - started_s
        source_reports.append((free_at_s[0].max() + HOP_S, backlogs - read_counts))
        running.append((end_s, pacer.start_epoch(now_s) and read_until_s.min(), measurement))
        started_s = now_s
    return np.array(samples).T


if __name__ == "__main__":
    for capacity in (133_000, 400_000, 2_000_000):
        for utilization in (0.65, 0.75, 0.85):
            times_s, freshness_s = simulate_job(capacity, utilization)
            steady_s = freshness_s[(times_s > STALL_AT_S - 30) & (times_s < STALL_AT_S)].max()
            late_s = times_s[freshness_s > 5].max() - STALL_AT_S - STALL_S
            print(f"{capacity=} {utilization=}: steady freshness {steady_s:.2f} s, within 5 s after {late_s:.0f} s")
    for source_skew in (1.0, 1.09, 1.2):
        for min_limit_fraction in (1.0, 0.85):
            times_s, freshness_s = simulate_job(240_000, 0.75, source_skew, min_limit_fraction)
            late_s = times_s[freshness_s > 5].max() - STALL_AT_S - STALL_S
            print(f"{source_skew=} {min_limit_fraction=}: within 5 s after {late_s:.0f} s")
