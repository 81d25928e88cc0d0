"""A custom sink that divides a part among several PostgreSQL sinks."""

import pytest

from streamscale.connectors import PostgresSink
from tests.connectors.test_sinks import build_part
from tests.support.services import run_sql


@pytest.mark.parametrize("first_ids", [[1], []])
def test_disjoint_key_groups_of_a_part_are_each_written_once(postgres_dsn, first_ids):
    run_sql(postgres_dsn, "CREATE TABLE eu (id int); CREATE TABLE us (id int)")
    for table, ids in [("eu", first_ids), ("us", [2])] * 2:
        PostgresSink(postgres_dsn, table).publish(build_part(1, [{"id": each} for each in ids]))
        assert run_sql(postgres_dsn, f"TABLE {table}") == [(each,) for each in ids]
