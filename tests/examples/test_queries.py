"""The Nexmark and telemetry queries against DuckDB, in one process."""

from functools import cache

import pytest

from streamscale.testing import start_job
from tests.support.queries import DIRECTORY, GENERATOR, REFERENCES, QueryInput

SOURCE_TOPICS = {"q12-bid": "bid"}


@cache
def generate_input(job):
    return QueryInput(job, {"nexmark": 25_000, "telemetry": 4000}[job], seed=1)


@pytest.mark.parametrize(("job", "query"), [(job, query) for job in REFERENCES for query in REFERENCES[job]])
def test_query_matches_duckdb(job, query):
    query_input = generate_input(job)
    run = start_job(DIRECTORY / f"{job}.py", {"input": "unused", "queries": query})
    for topics in query_input.split_by_time(3):
        for source in sorted(run.sources, key=lambda name: name not in GENERATOR["TABLES"]):
            run.send(source, topics[SOURCE_TOPICS.get(source, source)])
    run.finish()
    assert run.read_dead_letters() == []
    query_input.verify_output(query, run.read_output(query))
