"""Run each Nexmark and telemetry query as its own job through a rescale and a crash, and compare it with DuckDB.

python -m benchmarks.operators.check_queries [--event-count 300000] [QUERY...]
"""

import argparse
import tempfile
import time
from pathlib import Path

from tests.support.cluster import start_cluster
from tests.support.queries import REFERENCES, QueryInput
from tests.support.query_runs import run_with_faults


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("queries", nargs="*")
    parser.add_argument("--event-count", type=int, default=300_000)
    parser.add_argument("--seed", type=int, default=7)
    arguments = parser.parse_args()
    for job, references in REFERENCES.items():
        queries = [query for query in references if query in (arguments.queries or references)]
        query_input = QueryInput(job, arguments.event_count, arguments.seed) if queries else None
        for query in queries:
            with tempfile.TemporaryDirectory() as name, start_cluster(Path(name), max_nodes=2) as cluster:
                start_s = time.monotonic()
                output = run_with_faults(cluster, Path(name) / query, query_input, [query])
                row_count = query_input.verify_output(query, output[query])
                print(f"{query}: {row_count} rows are right, in {time.monotonic() - start_s:.0f} s", flush=True)


if __name__ == "__main__":
    main()
