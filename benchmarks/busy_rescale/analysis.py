"""Prints the figures of one run. Times are seconds from the start of the traffic, or from that of the rescale."""

import numpy as np

from benchmarks.full_size.analysis import group_rows

STEP_S = 2
SHARE_TIMES_S = (5, 10, 20, 30)


def format_series(values):
    return " ".join(f"{value:.1f}" for value in values)


def compute_upload_waits(tables):
    """Return each checkpoint's time, and how long after its last task its last upload was reported."""
    task_ends_s = {key: rows.time_s[-1] for key, rows in group_rows(tables["task"], "attempt", "epoch").items()}
    uploads = group_rows(tables["upload"], "attempt", "epoch")
    pairs = [(end_s, uploads[key].time_s[-1] - end_s) for key, end_s in task_ends_s.items() if key in uploads]
    return np.array(pairs).T


def compute_carried_shares(tables, started_at_s):
    """Return the times of the checkpoint epochs, and the fraction of their keyed records that new workers processed."""
    tasks, deploys = tables["task"], tables["deploy"]
    keyed_indexes = [row["index"] for row in tables["operator"] if row.name == row.group and "state" in row.name]
    keyed_indexes += [row["index"] for row in tables["operator"] if row.name in ("deduplicate", "sessions")]
    tasks = tasks[np.isin(tasks.operator, keyed_indexes)]
    old_processes = deploys.process[deploys.time_s < started_at_s]
    rows = [
        (each.time_s[-1], each.record_count[~np.isin(each.process, old_processes)].sum() / each.record_count.sum())
        for each in group_rows(tasks, "attempt", "epoch").values()
        if each.record_count.sum()
    ]
    return np.array(rows).T


def print_analysis(tables, run):
    (trace,), origin_s, duration_s = run.traces.values(), run.timer.start_time_s, run.scenario.table.duration_s
    times_s = np.arange(0, duration_s // STEP_S * STEP_S, 0.05)
    freshness_s = trace.sample_freshness(times_s)
    print(f"Maximum freshness in each {STEP_S} s:", format_series(freshness_s.reshape(-1, 20 * STEP_S).max(axis=1)))
    upload_times_s, upload_waits_s = compute_upload_waits(tables)
    for rescale in {row.start_time_s: row for row in tables.get("rescale", ())}.values():
        if rescale.outcome == "refused":
            continue
        start_s, end_s = rescale.start_time_s, rescale.start_time_s + rescale.duration_s
        print(
            f"Rescale at {start_s - origin_s:.1f} s: {rescale.outcome}, {rescale.subtasks} subtasks, "
            f"{rescale.moved_bytes / 1e6:.0f} MB in {rescale.duration_s:.1f} s ({rescale.phases})"
        )
        waits_s = upload_waits_s[(start_s <= upload_times_s) & (upload_times_s <= end_s)]
        if len(waits_s):
            print(f"  Wait for uploads: median {np.median(waits_s):.2f} s, maximum {waits_s.max():.2f} s")
        share_times_s, shares = compute_carried_shares(tables, start_s)
        final_shares = shares[(end_s <= share_times_s) & (share_times_s <= origin_s + duration_s)]
        if len(final_shares) and (final_share := np.median(final_shares)):
            ages_s = [each for each in SHARE_TIMES_S if start_s + each < origin_s + duration_s]
            carried = np.interp(np.add(start_s, ages_s), share_times_s, shares / final_share)
            print(
                f"  New workers had keyed records after {share_times_s[shares > 0][0] - start_s:.1f} s; of their share",
                ", ".join(f"{each:.0%} after {time_s} s" for each, time_s in zip(carried, ages_s, strict=True)),
            )
    print(f"Over 5 s for {(freshness_s > 5).mean() * duration_s:.1f} s; attempts: {len(set(tables['commit'].attempt))}")
