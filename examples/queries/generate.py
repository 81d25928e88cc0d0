"""Writes seeded input for nexmark.py or telemetry.py. Each partition is out of order by up to 2 s."""

import argparse
import json
import random
from pathlib import Path

START_MS = 1_735_689_600_000
MAX_DISORDER_MS = 2000
TABLES = ("side", "catalog")


def generate_nexmark(event_count, generator):
    """Half of the bids go to one hot auction."""
    people, auctions, bids = [], [], []
    for index in range(event_count):
        time_ms = START_MS + index
        if index % 50 == 0:
            people.append({"id": len(people), "state": generator.choice(["OR", "ID", "CA", "WA", "AZ"]), "ts": time_ms})
        elif index % 50 < 4:
            seller, category = max(0, len(people) - 1 - generator.randrange(300)), generator.randrange(10, 15)
            times_ms = {"ts": time_ms, "expires": time_ms + generator.randrange(500, 8000)}
            auctions.append({"id": len(auctions), "seller": seller, "category": category, **times_ms})
        else:
            is_hot = generator.random() < 0.5
            auction = len(auctions) // 100 * 100 if is_hot else max(0, len(auctions) - generator.randrange(100))
            bids.append(
                {
                    "id": index,
                    "auction": auction,
                    "bidder": generator.randrange(len(people)),
                    "price": int(10 ** generator.uniform(2, 8)),
                    "ts": time_ms,
                    "channel": generator.choice(["apple", "google", "other-1", "other-2"]),
                    "url": f"https://shop.example/a{index % 7}/b{index % 5}/c?x=1&channel_id={index % 90}",
                }
            )
    side = [{"key": key, "value": str(key), "ts": START_MS} for key in range(10_000)]
    return {"side": side, "person": people, "auction": auctions, "bid": bids}


def generate_telemetry(event_count, generator):
    """One title has 30% of the heartbeats, and 2% of them are repeated. There are as many impressions and clicks."""
    heartbeats, impressions, clicks, viewer_count = [], [], [], event_count // 20
    while len(heartbeats) < event_count:
        viewer, time_ms = generator.randrange(viewer_count), START_MS + generator.randrange(600_000)
        title = 0 if generator.random() < 0.3 else generator.randrange(1, 500)
        for _ in range(generator.randrange(5, 40)):
            time_ms += generator.randrange(4000, 6000)
            buffering_ms = generator.randrange(2000) if generator.random() < 0.05 else 0
            times_ms = {"ts": time_ms, "playing_ms": 5000 - buffering_ms, "buffering_ms": buffering_ms}
            heartbeat = {"id": len(heartbeats), "viewer": viewer, "title": title, **times_ms}
            heartbeats += [heartbeat] * (2 if generator.random() < 0.02 else 1)
    for index in range(event_count * 4 // 5):
        viewer, time_ms = generator.randrange(viewer_count), START_MS + generator.randrange(600_000)
        impressions.append({"id": index, "viewer": viewer, "ts": time_ms})
        if generator.random() < 0.25:
            clicks.append({"id": index, "viewer": viewer, "ts": time_ms + generator.randrange(90_000)})
    catalog = [
        {"title": title, "tier": generator.randrange(9), "ts": START_MS + 9000 + step * 200_000 + title}
        for step in range(4)
        for title in range(500)
    ]
    return {"catalog": catalog, "heartbeats": heartbeats, "impressions": impressions, "clicks": clicks}


def generate_topics(name, event_count, seed=7):
    """Return each topic's records as (arrival time in ms, record), in that order."""
    generator = random.Random(seed)
    topics = {"nexmark": generate_nexmark, "telemetry": generate_telemetry}[name](event_count, generator)
    return {
        topic: sorted(
            ((each["ts"] + generator.randrange(MAX_DISORDER_MS), each) for each in records), key=lambda pair: pair[0]
        )
        for topic, records in topics.items()
    }


def append_records(directory, records, partition_count):
    directory.mkdir(parents=True, exist_ok=True)
    for index in range(partition_count):
        with (directory / f"{chr(ord('a') + index)}.jsonl").open("a") as file:
            file.write("".join(json.dumps(record) + "\n" for record in records[index::partition_count]))


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("job", choices=["nexmark", "telemetry"])
    parser.add_argument("directory", type=Path)
    parser.add_argument("event_count", type=int)
    parser.add_argument("--partition-count", type=int, default=2, choices=range(1, 27), metavar="COUNT")
    arguments = parser.parse_args()
    for topic, arrivals in generate_topics(arguments.job, arguments.event_count).items():
        append_records(arguments.directory / topic, [record for _, record in arrivals], arguments.partition_count)
