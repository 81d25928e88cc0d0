"""Appends synthetic player heartbeats to JSON Lines files until it is interrupted."""

import argparse
import json
import random
import time
from collections import defaultdict
from contextlib import suppress
from pathlib import Path

PARTITION_COUNT = 8
BUFFERING_PROBABILITIES = {"cdn-a.example": 0.01, "cdn-b.example": 0.02, "cdn-c.example": 0.1}


def append_heartbeats(directory, generator, times_ms, viewer_count):
    """Append one heartbeat for each time, and return them. A viewer always uses the same file."""
    heartbeats, lines = [], defaultdict(list)
    for time_ms in times_ms:
        viewer = generator.randrange(viewer_count)
        cdn, buffering = list(BUFFERING_PROBABILITIES.items())[viewer % len(BUFFERING_PROBABILITIES)]
        title = f"title-{viewer_count // (viewer + 1)}"  # Half of the viewers watch title-1.
        (state,) = generator.choices(["playing", "buffering", "paused"], [0.95 - buffering, buffering, 0.05])
        url = f"https://{cdn}/{title}/manifest.mpd"
        heartbeats.append(
            {"viewer": f"viewer-{viewer}", "time_ms": time_ms, "title": title, "url": url, "state": state}
        )
        lines[viewer % PARTITION_COUNT].append(json.dumps(heartbeats[-1]) + "\n")
    for partition in range(PARTITION_COUNT):
        with open(directory / f"heartbeats-{partition}.jsonl", "a") as file:
            file.writelines(lines[partition])
    return heartbeats


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path)
    parser.add_argument("--rate", type=int, default=2000, help="heartbeats per second (default: 2000)")
    arguments = parser.parse_args()
    arguments.directory.mkdir(parents=True, exist_ok=True)
    generator, start_ms = random.Random(), int(time.time() * 1000)
    with suppress(KeyboardInterrupt):
        while True:
            times_ms = [start_ms + 1000 * index // arguments.rate for index in range(arguments.rate)]
            start_ms += 1000
            time.sleep(max(0.0, start_ms / 1000 - time.time()))
            append_heartbeats(arguments.directory, generator, times_ms, viewer_count=15 * arguments.rate)


if __name__ == "__main__":
    main()
