"""Open bugs of the JSON Lines source."""

import pytest

from tests.connectors.test_file_copies import RotatedLog
from tests.connectors.test_file_losses import read_all_ids


@pytest.mark.xfail(reason="A new mirror can get a false warning", strict=True, raises=AssertionError)
def test_new_file_that_is_transferred_twice_between_two_listings_is_not_reported(tmp_path):
    log = RotatedLog(tmp_path)
    read_all_ids(log)
    for record_count in (1, 2):
        log.replace_file(log.path.name, *range(record_count))
    log.assert_remaining_ids([0, 1])
