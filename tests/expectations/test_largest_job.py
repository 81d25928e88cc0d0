"""Each file runs in one process, so these scenarios have a file of their own."""

import pytest

from tests.support.expectations import list_failed_checks


@pytest.mark.timeout(3600)
@pytest.mark.parametrize("name", ["largest-job", "largest-job-auto"])
def test_largest_job(name):
    assert list_failed_checks(name) == []
