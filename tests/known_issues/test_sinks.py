import pytest

from tests.connectors.test_postgres_locks import add_unique_names, count_deadlocks


@pytest.mark.xfail(reason="Shared rows of a table with triggers deadlock", strict=True, raises=AssertionError)
def test_large_parts_with_few_shared_rows_do_not_deadlock(postgres_dsn):
    assert count_deadlocks(postgres_dsn, add_unique_names("aab"), add_unique_names("bba")) == 0
