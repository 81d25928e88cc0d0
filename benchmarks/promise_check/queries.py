"""Runs the jobs of examples/queries over bounded input under random shifts, rescales and kills, and checks with DuckDB.

python -m benchmarks.promise_check.queries --output /tmp/queries --job telemetry --seed 1

They cover session and sliding windows, interval joins, tables, and the end of the input. It does not need root.
"""

import argparse
import random
import time
from collections import Counter
from contextlib import suppress
from pathlib import Path

import psutil

from benchmarks.promise_check.shifts import LOG_PATH_VARIABLE, ShiftLog, install_shifts_with_interim_assignments
from streamscale.autoscaler.settings import JobSettings
from streamscale.errors import InvalidInputError
from streamscale.scenario.bench.wrapping import build_preload_environment
from tests.support.cluster import OutputReader, start_cluster, submit_file
from tests.support.queries import DIRECTORY, GENERATOR, REFERENCES, QueryInput
from tests.support.query_runs import list_workers

PARTITION_COUNT, MAX_PARALLELISM = 4, 3
TIMEOUT_S = 900
ACTION_WEIGHTS = {"rescale": 6, "scale-up": 6, "kill-worker": 2, "kill-coordinator": 1}


def perform_action(cluster, client, name, action, generator):
    if action == "kill-worker":
        with suppress(psutil.NoSuchProcess, IndexError):
            generator.choice(list_workers(cluster)).kill()
    elif action == "kill-coordinator":
        (coordinator := generator.choice(cluster.coordinators)).kill()
        coordinator.start()
    elif current := client.get_job(name).parallelism:
        groups = generator.sample(sorted(current), (len(current) + 1) // 2)
        parallelism = {
            group: generator.randint(current[group] if action == "scale-up" else 1, MAX_PARALLELISM) for group in groups
        }
        with suppress(InvalidInputError):
            client.rescale_job(name, parallelism)


def check_queries(directory, query_input, queries, seed, interval_s):
    """Return the counts of what the run exercised. A wrong output raises AssertionError."""
    generator, counts, name = random.Random(seed), Counter(), query_input.job
    for topic, arrivals in query_input.topics.items():
        GENERATOR["append_records"](directory / "input" / topic, [record for _, record in arrivals], PARTITION_COUNT)
    shift_log = ShiftLog(directory / "shifts.jsonl")
    environment = build_preload_environment(install_shifts_with_interim_assignments, str(Path(__file__).parents[2]))
    environment[LOG_PATH_VARIABLE] = str(directory / "shifts.jsonl")
    with start_cluster(directory, max_nodes=4, coordinator_count=2, environment=environment) as cluster:
        client, deadline_s = cluster.create_client(timeout_s=60), time.monotonic() + TIMEOUT_S
        parameters = {"input": str(directory / "input"), "queries": ",".join(queries)}
        options = {"settings": JobSettings(paused=True), "checkpoint_interval_s": 0.25}
        submit_file(client, DIRECTORY / f"{name}.py", parameters, name, **options)
        while (status := client.get_job(name).status).state != "finished":
            assert time.monotonic() < deadline_s, f"the job is {status.state} after {TIMEOUT_S} s: {status.reason}"
            if status.state in ("running", "rescaling"):
                (action,) = generator.choices(list(ACTION_WEIGHTS), list(ACTION_WEIGHTS.values()))
                perform_action(cluster, client, name, action, generator)
                counts[action] += 1
            time.sleep(generator.uniform(0.2, 1.8) * interval_s)
        assert status.dead_letter_count == 0
        for query in queries:
            counts["rows"] += query_input.verify_output(query, OutputReader(client, name, query).read_records())
    for entry in shift_log.read_entries():
        counts.update({"shifts": 1, "shifts in an interim assignment": entry.is_interim})
    return counts


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--output", type=Path, required=True)
    parser.add_argument("--job", choices=REFERENCES, default="telemetry")
    parser.add_argument("--queries", help="separated by commas; default: all")
    parser.add_argument("--event-count", type=int, default=300_000)
    parser.add_argument("--action-interval-s", type=float, default=2, help="the mean time between two actions")
    parser.add_argument("--seed", type=int, default=0)
    arguments = parser.parse_args()
    queries = arguments.queries.split(",") if arguments.queries else list(REFERENCES[arguments.job])
    query_input = QueryInput(arguments.job, arguments.event_count, arguments.seed)
    directory = arguments.output.resolve() / f"{arguments.job}-{arguments.seed}"
    counts = check_queries(directory, query_input, queries, arguments.seed, arguments.action_interval_s)
    print(f"seed {arguments.seed}: all {len(queries)} queries are right;", dict(counts))


if __name__ == "__main__":
    main()
