"""Produces a day of playback telemetry in real time, with skewed keys, disorder, duplicates and one stall."""

import heapq
import itertools
import json
import math
import random
import statistics
import time
import zlib
from collections import Counter, defaultdict
from collections.abc import Iterator
from typing import Any

from benchmarks.fleet import harness

PEAK_PLAY_RATE = 220  # A play has a mean of 10 heartbeats and 1 ad.
STALL_S = 20
PARTITION_COUNTS = {"heartbeats": 8, "starts": 4, "ads": 2, "catalog": 1}
USER_AGENTS = [
    "Mozilla/5.0 (SMART-TV; Linux; Tizen 6.0) AppleWebKit/537.36 Chrome/76.0.3809.146",
    "Roku/DVP-12.0 (12.0.0.4182-88)",
    "Mozilla/5.0 (iPhone; CPU iPhone OS 17_1 like Mac OS X) AppleWebKit/605.1.15 Mobile/15E148",
]
# Cumulative Zipf weights. The top title has 25% of the plays, and the top viewer 1%.
TITLE_WEIGHTS = list(itertools.accumulate(rank**-1.2 for rank in range(1, 301)))
VIEWER_WEIGHTS = list(itertools.accumulate(rank**-0.7 for rank in range(1, 60_001)))


def get_peak_fraction(day_fraction: float) -> float:
    """Return the rate relative to the peak: 1 at a day_fraction of 0 or 1, and 0.2 at 0.5."""
    return 0.6 + 0.4 * math.cos(2 * math.pi * day_fraction)


def generate_play(generator: random.Random, play_id: str, start_ms: int) -> Iterator[tuple[str, str, dict[str, Any]]]:
    """Yield the topic, partition key and record of each event of a play. 2% of the heartbeats are duplicated."""
    viewer = f"v{generator.choices(range(len(VIEWER_WEIGHTS)), cum_weights=VIEWER_WEIGHTS)[0]}"
    title = f"title-{generator.choices(range(len(TITLE_WEIGHTS)), cum_weights=TITLE_WEIGHTS)[0]}"
    cdn = generator.choices(["cdn-a", "cdn-b", "cdn-c"], [6, 3, 1])[0]
    start = {"ts": start_ms, "viewer": viewer, "play_id": play_id, "title": title}
    yield "starts", viewer, start
    for index in range(generator.choice([0, 1, 1, 2])):
        ad = {"ts": start_ms + generator.randrange(20_000), "play_id": play_id, "ad": generator.randrange(50)}
        yield "ads", f"{play_id}-{index}", ad
    for index in range(generator.randint(5, 15)):
        heartbeat = start | {
            "ts": start_ms + 2000 * index,
            "event_id": f"{play_id}-{index}",
            "cdn": cdn,
            "user_agent": generator.choice(USER_AGENTS),
            "buffering_ms": generator.randrange(2000) if generator.random() < 0.05 else 0,
        }
        yield from [("heartbeats", viewer, heartbeat)] * (2 if generator.random() < 0.02 else 1)


def produce_events(
    topics: dict[str, harness.Topic], start_s: float, stall_start_s: float, duration_s: int, scale: float
) -> tuple[Counter[str], float]:
    """Append events in real time, up to 2.5 s out of order. The stall delays every topic but the catalog.

    Return the record count of each topic, and the mean overshoot of time.sleep in seconds.
    """
    generator, play_indexes, record_counts = random.Random(1), itertools.count(), Counter[str]()
    pending: list[tuple[float, str, int, str]] = []
    overshoots_s = []

    def append_revision(title_index: int, revision: int, time_s: float) -> None:
        record = {"ts": int(time_s * 1000), "title": f"title-{title_index}", "revision": revision}
        topics["catalog"].append_lines(0, json.dumps(record) + "\n")

    for title_index in range(len(TITLE_WEIGHTS)):
        append_revision(title_index, 0, start_s - 60)
    # Plays begin 30 s early, so that the heartbeat rate is already at its peak at start_s.
    play_s, revision = start_s - 30, 0
    while (now_s := time.time()) < start_s + duration_s:
        while play_s < now_s:
            for topic, key, record in generate_play(generator, f"p{next(play_indexes)}", int(play_s * 1000)):
                if (due_s := record["ts"] / 1000 + min(2.5, generator.expovariate(1 / 0.3))) >= start_s:
                    partition = zlib.crc32(key.encode()) % PARTITION_COUNTS[topic]
                    heapq.heappush(pending, (due_s, topic, partition, json.dumps(record) + "\n"))
            play_s += generator.expovariate(PEAK_PLAY_RATE * scale * get_peak_fraction((play_s - start_s) / duration_s))
        if now_s > start_s + 20 + 45 * revision:
            revision += 1
            append_revision(revision % 5, revision, time.time())
        batches = defaultdict(list)
        while pending and pending[0][0] <= now_s and not 0 <= now_s - stall_start_s < STALL_S:
            _, topic, partition, line = heapq.heappop(pending)
            batches[topic, partition].append(line)
        for (topic, partition), lines in batches.items():
            topics[topic].append_lines(partition, "".join(lines))
            record_counts[topic] += len(lines)
        harness.sleep_interruptibly(0.045)
        sleep_start_s = time.perf_counter()
        time.sleep(0.002)
        overshoots_s.append(time.perf_counter() - sleep_start_s - 0.002)
    # Otherwise the catalog would hold the final watermark at its last revision, up to 30 s before the other topics end.
    append_revision(0, revision + 1, time.time())
    return record_counts, statistics.fmean(overshoots_s)
