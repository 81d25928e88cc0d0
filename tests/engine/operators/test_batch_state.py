import numpy as np
import pytest

from streamscale.engine.operators.batch_state import _find_distinct


@pytest.mark.parametrize("hash_shift", [0, 50], ids=["equal-high-bits", "distinct-high-bits"])
def test_records_map_to_their_distinct_identities(hash_shift):
    generator = np.random.default_rng(0)
    hashes = generator.integers(0, 20, 1000, np.uint64) << np.uint64(hash_shift)
    tags = generator.integers(0, 3, 1000, np.uint64)
    representatives, key_indexes = _find_distinct(hashes, tags)
    assert len(representatives) == len(set(zip(hashes, tags, strict=True)))
    assert (hashes[representatives][key_indexes] == hashes).all()
    assert (tags[representatives][key_indexes] == tags).all()
