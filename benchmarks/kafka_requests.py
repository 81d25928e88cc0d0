"""Count the requests and connections of small jobs on real Kafka brokers. Prints one JSON line for each job count."""

import argparse
import json
import tempfile
import time
from collections import Counter
from pathlib import Path

from streamscale.cluster.local import LocalCluster, LocalClusterOptions
from tests.support.cluster import submit_file, wait_for_state
from tests.support.kafka.cluster import KafkaCluster

JOB_PATH = Path(__file__).with_name("kafka_requests_job.py")
TOPIC = "events"


def produce_events(producer, rate, duration_s):
    start_s = time.monotonic()
    for index in range(rate * duration_s):
        producer.produce(TOPIC, b'{"value": 1}', str(index))
        producer.poll(0)
        time.sleep(max(0, start_s + (index + 1) / rate - time.monotonic()))


def read_statistics(directory):
    return {path: json.loads(path.read_text()) for path in directory.glob("*.json")}


def count_requests(statistics):
    return sum((Counter(broker["req"]) for broker in statistics["brokers"].values()), Counter())


def measure_requests(producer, directory, job_count, arguments):
    """Return the figures of the mean job."""
    produce_events(producer, arguments.rate, arguments.warmup_s)
    before = read_statistics(directory)
    produce_events(producer, arguments.rate, arguments.duration_s)
    totals = Counter()
    for path, statistics in read_statistics(directory).items():
        duration_s = (statistics["ts"] - before[path]["ts"]) / 1e6
        for name, count in (count_requests(statistics) - count_requests(before[path])).items():
            totals[f"{name}_per_s"] += count / duration_s
        totals["connections"] += sum(broker["state"] == "UP" for broker in statistics["brokers"].values())
    return {name: round(total / job_count, 2) for name, total in totals.items()}


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--brokers", type=int, default=3)
    parser.add_argument("--jobs", type=int, nargs="+", default=[2, 12], help="in ascending order")
    parser.add_argument("--rate", type=int, default=20, help="events/s of the topic, which all jobs read")
    parser.add_argument("--warmup-s", type=int, default=12)
    parser.add_argument("--duration-s", type=int, default=24)
    arguments = parser.parse_args()
    with (
        tempfile.TemporaryDirectory() as directory,
        KafkaCluster(Path(directory, "kafka"), arguments.brokers) as kafka,
        LocalCluster(Path(directory, "cluster"), LocalClusterOptions(max_nodes=1)) as cluster,
    ):
        kafka.create_topic(4 * arguments.brokers, name=TOPIC)
        producer, client = kafka.create_producer(), cluster.create_client()
        parameters = {"servers": kafka.servers, "topic": TOPIC, "directory": directory}
        for previous_count, job_count in zip([0, *arguments.jobs], arguments.jobs, strict=False):
            for index in range(previous_count, job_count):
                wait_for_state(client, submit_file(client, JOB_PATH, parameters, f"counts-{index}"))
            figures = measure_requests(producer, Path(directory), job_count, arguments)
            print(json.dumps({"brokers": arguments.brokers, "jobs": job_count, **figures}), flush=True)
        producer.flush()


if __name__ == "__main__":
    main()
