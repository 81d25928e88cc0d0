"""Measure telemetry queries on streamscale and as Flink SQL, in events per CPU second, on the same files.

python -m benchmarks.operators.compare_flink [--event-count 1000000] [--queries ad_join] [--backends rocksdb hashmap]

streamscale's figure covers every process of its cluster from the submission until the job has finished, and its output
is committed and checked. Flink's is the best of --flink-run-count runs in one JVM, and its output is discarded.
"""

import argparse
import json
import re
import subprocess
import tempfile
from pathlib import Path

import psutil

from streamscale.autoscaler.settings import JobSettings
from tests.support.cluster import OutputReader, start_cluster, submit_file
from tests.support.flink.installation import install_flink
from tests.support.queries import DIRECTORY, GENERATOR, QueryInput
from tests.support.query_runs import list_workers, wait_until_finished
from tests.support.waiting import wait_until

TOPICS = {"concurrent_viewers": ["heartbeats"], "ad_join": ["impressions", "clicks"], "sessions": ["heartbeats"]}


def measure_cluster_cpu_s():
    """Include the processes that have exited."""
    return sum(sum(each.cpu_times()[:4]) for each in psutil.Process().children(recursive=True))


def measure_streamscale(directory, query_input, query):
    with start_cluster(directory / query, min_nodes=1, max_nodes=1) as cluster:
        client, parameters = cluster.create_client(), {"input": str(directory / "input"), "queries": query}
        wait_until(lambda: any(node.state == "ready" for node in client.list_nodes()))
        start_s = measure_cluster_cpu_s()
        name = submit_file(client, DIRECTORY / "telemetry.py", parameters, settings=JobSettings(paused=True))
        wait_until_finished(client, name)
        wait_until(lambda: not list_workers(cluster))  # A worker's time counts once its parent has reaped it.
        cpu_s = measure_cluster_cpu_s() - start_s
        query_input.verify_output(query, OutputReader(client, name, query).read_records())
    return cpu_s


def measure_flink(directory, query, backend, run_count):
    (temporary_directory := directory / f"{query}-{backend}").mkdir()
    command = ["java", f"-Djava.io.tmpdir={temporary_directory}", "-cp", f"{install_flink()}/lib/*"]
    command += [Path(__file__).with_name("FlinkQueries.java"), directory / "input", backend, *[query] * run_count]
    output = subprocess.run(command, check=True, stdout=subprocess.PIPE, text=True).stdout
    return min(map(float, re.findall(r"^cpu_s \w+ ([\d.]+)$", output, re.MULTILINE)))


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--event-count", type=int, default=1_000_000)
    parser.add_argument("--queries", nargs="+", choices=TOPICS, default=list(TOPICS))
    parser.add_argument("--backends", nargs="*", choices=["rocksdb", "hashmap"], default=["rocksdb"])
    parser.add_argument("--flink-run-count", type=int, default=2)
    parser.add_argument("--seed", type=int, default=7)
    arguments = parser.parse_args()
    query_input = QueryInput("telemetry", arguments.event_count, arguments.seed)
    with tempfile.TemporaryDirectory() as name:
        directory = Path(name)
        for topic, arrivals in query_input.topics.items():
            GENERATOR["append_records"](directory / "input" / topic, [record for _, record in arrivals], 1)
        for query in arguments.queries:
            times_s = {"streamscale": measure_streamscale(directory, query_input, query)}
            for backend in arguments.backends:
                times_s[backend] = measure_flink(directory, query, backend, arguments.flink_run_count)
            event_count = sum(len(query_input.topics[topic]) for topic in TOPICS[query])
            print(query, json.dumps({engine: round(event_count / cpu_s) for engine, cpu_s in times_s.items()}))


if __name__ == "__main__":
    main()
