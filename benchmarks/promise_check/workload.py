"""The jobs of a run, and the producer of their input."""

import math
import os
import random
import shutil
import threading
import time
from collections import defaultdict
from dataclasses import dataclass
from pathlib import Path

import msgspec

from benchmarks.promise_check.recording import Event, Price

INITIAL_PARTITION_COUNT = 6
MAX_PARTITION_COUNT = 10
ACCOUNT_COUNT = 10_000
ITEM_COUNT = 200
PRICE_PARTITION_COUNT = 3
PRICES_PER_APPEND = 5
COSTLY_EVENT_COUNT, COSTLY_EVENT_MS = 60, 50
TRAFFIC_PERIOD_S = 70
MAX_PARALLELISM = 4
NODE_DISK_MB = 96
DEAD_LETTERS = "dead-letters"
INPUT_TOPIC, OUTPUT_TOPIC = "events", "users"  # as in jobs/relay.py
# As in jobs/pipeline.py.
SOURCE_MAX_DELAY_MS = 1000
WINDOW_MS = 3000
TIMER_DELAY_MS = 2000
# (lowest, highest) delay of an event's time -> weight.
DELAY_WEIGHTS = {
    (0, 0): 900,
    (1, SOURCE_MAX_DELAY_MS): 40,
    (SOURCE_MAX_DELAY_MS - 20, SOURCE_MAX_DELAY_MS + 20): 30,
    (SOURCE_MAX_DELAY_MS, SOURCE_MAX_DELAY_MS + WINDOW_MS): 25,
    (20_000, 20_000): 5,
}


@dataclass(frozen=True)
class JobDefinition:
    file_name: str = "counter.py"
    # The first operator of each forward group, with the others.
    groups: tuple[tuple[str, ...], ...] = (("events",), ("counts", "stamps", "count-output"))
    sinks: tuple[str, ...] = ("count-output",)
    checkpoint_interval_s: float = 1.0
    is_autoscaled: bool = False
    key_groups: int = 64
    busy_slots: float = 0.0  # the time that the keyed operator sleeps per second at the steady rate
    payload_bytes: int = 8
    parallelism: int = 1
    output_retention_s: float = 0.0

    def get_path(self):
        return Path(__file__).parent / "jobs" / self.file_name


JOBS = {
    "pipeline": JobDefinition(
        "pipeline.py",
        groups=(
            ("events",),
            ("users", "user-output", "right"),
            ("left",),
            ("items", "item-totals"),
            ("item-output",),
            ("windows", "window-output"),
            ("timers", "timer-output"),
        ),
        sinks=("user-output", "item-output", "window-output", "timer-output", DEAD_LETTERS),
        checkpoint_interval_s=0.5,
        busy_slots=0.3,
    ),
    "ledger": JobDefinition(
        "ledger.py",
        groups=(("events",), ("balances", "balance-output"), ("prices",), ("join", "join-output")),
        sinks=("balance-output", "join-output", DEAD_LETTERS),
    ),
    "catalog": JobDefinition(
        "catalog.py",
        groups=(
            ("events",),
            ("visits",),
            ("histories", "lookup-output"),
            ("buffers", "buffer-output"),
            ("windows", "window-output"),
            ("windows-combine",),
        ),
        sinks=("lookup-output", "buffer-output", "window-output"),
    ),
    # Its slow subtask would be busy for 1.1 s per second at the steady rate.
    "relay": JobDefinition(
        "relay.py", groups=(("events", "lookups"), ("users", "user-output")), sinks=("user-output",), busy_slots=1.1
    ),
    "archive": JobDefinition("archive.py", groups=(("users",), ("files",)), sinks=()),
    "autoscaled": JobDefinition(is_autoscaled=True, busy_slots=1.2),
    # It has its own shard, and its state exceeds one node's disk.
    "large": JobDefinition(key_groups=4096, payload_bytes=10_500, parallelism=3),
    # At the peak rate it overloads a single subtask.
    "small-0": JobDefinition(checkpoint_interval_s=0.25, busy_slots=0.55),
    "small-1": JobDefinition(output_retention_s=60),
    "small-2": JobDefinition(),
}


class Producer:
    """Appends skewed events, with late and barely late ones, malformed lines, half-written lines and new partitions."""

    def __init__(self, directory, recording, seed, kafka=None):
        self.is_steady = True
        self._directory = directory
        self._recording = recording
        self._kafka = kafka
        self._kafka_producer = kafka and kafka.create_producer()
        self._random = random.Random(f"input-{seed}")
        self._partition_count = INITIAL_PARTITION_COUNT
        self._produced_until_s = None
        self._file_lock = threading.Lock()
        self._ordered_time_ms = 0
        self._has_costly_burst = False
        (directory / "prices").mkdir(parents=True)
        for partition in range(PRICE_PARTITION_COUNT):
            self._append_prices(partition)
        self._append_events([self._create_event(partition) for partition in range(self._partition_count)])

    def append_due_events(self):
        now_s = time.monotonic()
        rate = self._recording.steady_rate
        if not self.is_steady:
            rate *= 1.1 + 0.9 * math.sin(2 * math.pi * now_s / TRAFFIC_PERIOD_S)
            if self._partition_count < MAX_PARTITION_COUNT and self._random.random() < 0.002:
                self._add_partition()
        event_count = round(rate * (now_s - (self._produced_until_s or now_s)))
        self._produced_until_s = now_s
        partitions = self._random.choices(range(self._partition_count), k=event_count)
        if self._has_costly_burst:
            self._append_costly_events()
        self._append_events(list(map(self._create_event, partitions)))

    def request_costly_burst(self):
        self._has_costly_burst = True

    def append_final_events(self):
        """Advance the watermark past all windows and timers. It cannot pass the clock, so this waits for them."""
        time.sleep((WINDOW_MS + SOURCE_MAX_DELAY_MS) / 1000 + 0.1)
        events = list(map(self._create_event, range(self._partition_count)))
        for event in events:
            event.item, event.time_ms, event.is_final = ITEM_COUNT, round(time.time() * 1000), True
        self._append_events(events)

    def rotate_file(self, partition, action):
        """Rotate as logrotate does; action is "rename" or "copytruncate"."""
        path = self._directory / f"{partition}.jsonl"
        with self._file_lock:
            for number in range(len(list(self._directory.glob(f"{path.name}.*"))), 0, -1):
                os.rename(f"{path}.{number}", f"{path}.{number + 1}")
            (os.rename if action == "rename" else shutil.copy)(path, f"{path}.1")
            path.write_bytes(b"")

    def _add_partition(self):
        self._partition_count += 1
        if self._kafka:
            self._kafka.add_partitions(INPUT_TOPIC, self._partition_count)
            self._kafka_producer.list_topics(INPUT_TOPIC, timeout=60)

    def _draw_skewed(self, count):
        return int(count ** self._random.random()) - 1

    def _create_event(self, partition):
        account = self._draw_skewed(ACCOUNT_COUNT // MAX_PARTITION_COUNT) * MAX_PARTITION_COUNT + partition
        delay_ms = self._random.randint(*self._random.choices(list(DELAY_WEIGHTS), DELAY_WEIGHTS.values())[0])
        event = Event(
            id=len(self._recording.events),
            partition=partition,
            user=f"usér-{account}",
            account=account,
            item=self._draw_skewed(ITEM_COUNT),
            time_ms=round(time.time() * 1000) - delay_ms,
            is_in_new_partition=partition >= INITIAL_PARTITION_COUNT,
        )
        self._recording.events.append(event)
        self._recording.appended_at_s.append(0.0)
        return event

    def _append_costly_events(self):
        """They have one key, so one worker finds its work in flight far over the plan at any parallelism."""
        self._has_costly_burst = False
        events = [self._create_event(0) for _ in range(COSTLY_EVENT_COUNT)]
        for event in events:
            event.account, event.cost_ms = 0, COSTLY_EVENT_MS
        self._append_events(events)

    def _append_prices(self, partition):
        first_price = len(self._recording.prices)
        prices = [Price(self._draw_skewed(ITEM_COUNT), first_price + index) for index in range(PRICES_PER_APPEND)]
        self._recording.prices += prices
        self._append_records(f"prices/{partition}.jsonl", prices)

    def _append_events(self, events):
        by_partition = defaultdict(list)
        for event in events:
            by_partition[event.partition].append(event)
        for partition, appended in by_partition.items():
            suffix = ""
            if self._random.random() < 0.01:
                self._recording.malformed_lines.append(f"malformed after {appended[-1].id}")
                suffix = f"{self._recording.malformed_lines[-1]}\n"
            self._append_records(f"{partition}.jsonl", appended, suffix)
            for event in appended if self._kafka else ():
                self._kafka_producer.produce(INPUT_TOPIC, msgspec.json.encode(event), partition=partition)
            for event in appended:
                self._recording.appended_at_s[event.id] = time.time()
            if self._random.random() < 0.3:
                self._append_prices(self._random.randrange(PRICE_PARTITION_COUNT))
        if self._kafka:
            self._kafka_producer.flush()

    def _append_records(self, file_name, records, suffix=""):
        with self._file_lock, (self._directory / file_name).open("ab") as file:
            self._ordered_time_ms = max(self._ordered_time_ms + 1, round(time.time() * 1000))
            for record in records:
                record.ordered_time_ms = self._ordered_time_ms
            content = msgspec.json.Encoder().encode_lines(records) + suffix.encode()
            split_index = self._random.randrange(len(content))
            for chunk in (content[:split_index], content[split_index:]):
                file.write(chunk)
                file.flush()
                os.fsync(file.fileno())
