"""The checksum of a log entry does not cover its format version."""

import pytest

from streamscale.checkpoint.chain import LogDamagedError
from streamscale.checkpoint.repair import repair_log
from tests.checkpoint.logs import commit_epochs, get_entry_path
from tests.support.manifest_log import take_over_log


@pytest.mark.parametrize(("bit", "term_number", "sequence"), [(4, 0, 3), (14, 0, 3), (8, 1, 4)])
def test_entry_with_a_damaged_version_is_repaired(objects, bit, term_number, sequence):
    commit_epochs(take_over_log(objects), [1, 2])
    take_over_log(objects)
    content = bytearray(objects.store.get(path := get_entry_path(objects, term_number, sequence)))
    content[bit // 8] ^= 1 << bit % 8
    objects.store.put(path, content)
    with pytest.raises(LogDamagedError, match=path):
        take_over_log(objects)
    assert repair_log(objects).epochs["a"] == take_over_log(objects).state.jobs["a"].epoch == sequence - 2
