"""Measure examples/kafka_relay on a backlog of JSON messages with Zipf keys, and check its output.

python -m benchmarks.kafka_relay.measure [--quix-python PATH]

It prints events per CPU second of all processes except the broker. The engines alternate, on the same broker.
"""

import argparse
import json
import subprocess
import tempfile
import time
from collections import Counter, defaultdict
from contextlib import contextmanager, suppress
from pathlib import Path

import numpy as np
import psutil

from streamscale.autoscaler.settings import JobSettings
from streamscale.cluster.config import NodeSize
from streamscale.cluster.local import LocalCluster, LocalClusterOptions
from tests.support.cluster import submit_file
from tests.support.kafka.cluster import KafkaCluster
from tests.support.tools import extend_path
from tests.support.waiting import wait_until

JOB_FILE = Path(__file__).parents[2] / "examples" / "kafka_relay" / "job.py"
PARTITION_COUNT, VIEWER_COUNT, WARMUP_COUNT = 8, 20_000, 20_000
TIMEOUT_S = 300


def generate_heartbeats(count, seed):
    """Return (viewer, record) pairs. A record has about 150 bytes."""
    generator, weights = np.random.default_rng(seed), 1 / np.arange(1, VIEWER_COUNT + 1)
    viewers = generator.choice(VIEWER_COUNT, count, p=weights / weights.sum()).tolist()
    fields = {"title": "title-17", "url": "https://cdn-3.example/title-17/segment.m4s", "state": "playing"}
    return [
        (f"viewer-{viewer}", {"id": index, "time_ms": 1_800_000_000_000 + index, "bitrate": viewer % 8000, **fields})
        for index, viewer in enumerate(viewers)
    ]


@contextmanager
def start_streamscale(directory, servers, input_topic, output_topic):
    options = LocalClusterOptions(node_size=NodeSize(slot_count=1, memory_mb=4096), min_nodes=1, max_nodes=1)
    with LocalCluster(directory / "cluster", options) as cluster:
        parameters = {"servers": servers, "input": input_topic, "output": output_topic}
        submit_file(cluster.create_client(), JOB_FILE, parameters, settings=JobSettings(paused=True))
        yield


@contextmanager
def start_quix(python_path, directory, *arguments):
    with subprocess.Popen([python_path, Path(__file__).with_name("quix_job.py"), *arguments, directory]) as process:
        try:
            yield
        finally:
            process.kill()


def measure_cpu_times_s(kafka):
    """Return those of the engine's processes, and of the broker."""
    times_s = Counter()
    for process in psutil.Process().children(recursive=True):
        with suppress(psutil.NoSuchProcess):
            times_s[process.pid == kafka.brokers[1].process.pid] += sum(process.cpu_times()[:2])
    return np.array([times_s[False], times_s[True]])


def relay_heartbeats(kafka, input_topic, output_topic, heartbeats):
    """Commit heartbeats at once, as a backlog. Return the CPU times until their output is written, and the duration."""
    producer = kafka.create_producer(input_topic, **{"queue.buffering.max.messages": 10**8, "linger.ms": 50})

    def count_offsets():
        return sum(kafka.query_offset(output_topic, number) for number in range(PARTITION_COUNT))

    producer.begin_transaction()
    for viewer, record in heartbeats:
        producer.produce(input_topic, json.dumps(record), viewer)
    producer.flush()
    start_count, start_times_s, start_s = count_offsets(), measure_cpu_times_s(kafka), time.monotonic()
    producer.commit_transaction()
    # Transaction markers also take offsets, but only a few hundred.
    wait_until(lambda: count_offsets() >= start_count + len(heartbeats), TIMEOUT_S, interval_s=0.1)
    return *(measure_cpu_times_s(kafka) - start_times_s), time.monotonic() - start_s


def verify_output(kafka, topic, heartbeats):
    expected, actual = defaultdict(list), defaultdict(list)
    for viewer, record in heartbeats:
        expected[viewer].append({**record, "count": len(expected[viewer]) + 1})
    messages = wait_until(lambda: len(messages := kafka.read_messages(topic)) >= len(heartbeats) and messages)
    for message in messages:
        actual[message.key().decode()].append(json.loads(message.value()))
    assert actual == expected


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--events", type=int, default=1_000_000)
    parser.add_argument("--repeats", type=int, default=3)
    parser.add_argument("--quix-python", help="also measure Quix Streams, with this interpreter that has it")
    arguments = parser.parse_args()
    extend_path()
    engines = {"streamscale": start_streamscale}
    if arguments.quix_python:
        engines["Quix Streams"] = lambda *others: start_quix(arguments.quix_python, *others)
    with tempfile.TemporaryDirectory() as root, KafkaCluster(Path(root), jvm_options=["-Xmx2g"]) as kafka:
        for seed in range(arguments.repeats):
            heartbeats = generate_heartbeats(WARMUP_COUNT + arguments.events, seed)
            for name, start_engine in engines.items():
                topics = kafka.create_topic(PARTITION_COUNT), kafka.create_topic(PARTITION_COUNT)
                with start_engine(Path(root, topics[0]), kafka.servers, *topics):
                    relay_heartbeats(kafka, *topics, heartbeats[:WARMUP_COUNT])
                    engine_s, broker_s, duration_s = relay_heartbeats(kafka, *topics, heartbeats[WARMUP_COUNT:])
                    verify_output(kafka, topics[1], heartbeats)
                print(
                    f"{name}: {arguments.events / engine_s:,.0f} events per CPU second; "
                    f"{duration_s:.1f} s; the broker used {broker_s:.1f} CPU seconds",
                    flush=True,
                )
                for topic in topics:
                    kafka.delete_topic(topic)


if __name__ == "__main__":
    main()
