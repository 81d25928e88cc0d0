import numpy as np
import pytest

from streamscale.scenario.keys import KeyDistribution, rekey


@pytest.mark.parametrize("exponent", [0, 0.8, 1, 1.5])
@pytest.mark.parametrize(("key_count", "partition_count"), [(200, 1), (203, 4), (30, 8), (3, 8)])
def test_keys_follow_zipf_distribution(key_count, partition_count, exponent):
    distribution = KeyDistribution(key_count, partition_count, exponent)
    quantiles = (np.arange(200_000) + 0.5) / 200_000
    shares = np.zeros(key_count)
    for partition in np.flatnonzero(distribution.partition_shares):
        keys = distribution.sample_keys(np.full(len(quantiles), partition), quantiles)
        assert (keys % partition_count == partition).all()
        shares += np.bincount(keys, minlength=key_count) / len(keys) * distribution.partition_shares[partition]
    weights = np.arange(1.0, key_count + 1) ** -exponent
    assert shares == pytest.approx(weights / weights.sum(), rel=0.04)


@pytest.mark.parametrize("key_count", [7, 100, 250])
def test_rekey_reaches_exactly_the_new_keys(key_count):
    generator = np.random.default_rng(1)
    ids = generator.integers(0, 2**63, 20_000).astype(np.uint64)
    keys = rekey(generator.integers(0, 100, len(ids)), ids, "titles", 100, key_count)
    assert set(keys.tolist()) == set(range(key_count))
