"""The Nexmark and telemetry queries against DuckDB, through a rescale and a crash of real processes."""

import duckdb
import pytest

from tests.support.cluster import start_cluster
from tests.support.queries import REFERENCES, QueryInput
from tests.support.query_runs import run_with_faults


@pytest.mark.parametrize(("job", "event_count"), [("nexmark", 25_000), ("telemetry", 10_000)])
def test_all_queries_in_one_job_match_duckdb(tmp_path, job, event_count):
    query_input = QueryInput(job, event_count)
    with start_cluster(tmp_path, max_nodes=2) as cluster:
        output = run_with_faults(cluster, tmp_path / job, query_input, list(REFERENCES[job]))
    for query, records in output.items():
        query_input.verify_output(query, records)
    if job == "nexmark":
        rows = duckdb.sql(f"select id, minute from '{tmp_path}/nexmark/archive/minute=*/*.parquet'").fetchall()
        query_input.verify_output("q10", [{"id": bid_id, "minute": minute} for bid_id, minute in rows])
