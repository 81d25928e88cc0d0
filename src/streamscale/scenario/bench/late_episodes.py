"""Lists the periods in which jobs were over their freshness target, and where each one's longest delay arose."""

from collections.abc import Iterator, Mapping
from dataclasses import dataclass

import numpy as np

from streamscale.scenario.bench.trace import JobTrace

MAX_EPISODE_COUNT = 5000


@dataclass
class LateEpisode:
    """Times are seconds from the start of the run."""

    job: str
    shard: str
    start_s: float
    end_s: float
    # The parts of the highest freshness: from an event's append to the start of the checkpoint that covered it,
    # from there to the checkpoint's submission to the log, and from there until bench had read it.
    input_wait_s: float
    checkpoint_s: float
    log_s: float
    node_ids: list[str]  # on which the job ran when the episode began
    rescale_reason: str  # of a rescale that was in flight then


def list_late_episodes(
    traces: Mapping[str, JobTrace], shards: Mapping[str, str], target_s: float, start_time_s: float
) -> list[LateEpisode]:
    """Return the MAX_EPISODE_COUNT longest ones in the order of time. start_time_s is the run's start in Unix time."""
    episodes = [
        episode
        for name, trace in traces.items()
        for episode in _iterate_episodes(trace, shards[name], target_s, start_time_s)
    ]
    episodes.sort(key=lambda each: each.start_s - each.end_s)
    return sorted(episodes[:MAX_EPISODE_COUNT], key=lambda each: each.start_s)


def _iterate_episodes(trace: JobTrace, shard: str, target_s: float, start_time_s: float) -> Iterator[LateEpisode]:
    appended_s, seen_s = trace.get_commit_times()
    late_indexes = np.flatnonzero(seen_s - appended_s > target_s)
    # An episode ends with a commit that brings the job within the target.
    first_positions = np.flatnonzero(appended_s[late_indexes[1:]] + target_s > seen_s[late_indexes[:-1]]) + 1
    for indexes in np.split(late_indexes, first_positions) if len(late_indexes) else ():
        worst = indexes[(seen_s - appended_s)[indexes].argmax()]
        cut_s, submitted_s = np.array(trace.checkpoint_times_s[worst]) - start_time_s
        first_append_s = appended_s[indexes[0]] + start_time_s
        reasons = (
            each.reason
            for each in trace.rescales.values()
            if each.started_at_s <= first_append_s + target_s and (each.ended_at_s or np.inf) >= first_append_s
        )
        node_ids = [each for time_s, each in trace.node_ids if time_s <= first_append_s + target_s]
        times_s = np.round(
            [
                appended_s[indexes[0]] + target_s,
                seen_s[indexes[-1]],
                *np.diff([appended_s[worst], cut_s, submitted_s, seen_s[worst]]),
            ],
            2,
        ).tolist()
        start_s, end_s, input_wait_s, checkpoint_s, log_s = times_s
        yield LateEpisode(
            trace.job.name,
            shard,
            start_s,
            end_s,
            input_wait_s,
            checkpoint_s,
            log_s,
            sorted(node_ids[-1]) if node_ids else [],
            next(reasons, ""),
        )
