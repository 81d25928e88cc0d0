import msgspec
import numpy as np
import pytest

from streamscale.engine.state.patches import apply_patch, compose_patches, compute_patch, decode_patch, encode_patch
from tests.engine.state.cluster import edit_value


@pytest.mark.parametrize("symbol_count", [1, 2, 256])
def test_composed_patches_reproduce_every_version(symbol_count):
    random = np.random.default_rng(symbol_count)
    for length in (0, 1, 63, 64, 65, 500, 9000, 50_000):
        value = base = random.integers(symbol_count, size=length, dtype=np.uint8).tobytes()
        composed = compute_patch(base, base)
        for _ in range(60):
            previous, value = value, edit_value(value, random)
            patch = decode_patch(encode_patch(compute_patch(previous, value)))
            composed = compose_patches(composed, patch)
            assert apply_patch(previous, patch) == apply_patch(base, composed) == value


@pytest.mark.parametrize("page_bytes", [0, 30, 300])
def test_patch_of_a_sliding_list_holds_little_more_than_the_new_elements(page_bytes):
    clicks = [{"offset": offset, "page": "p" * page_bytes} for offset in range(2003)]
    old, new = msgspec.msgpack.encode(clicks[:2000]), msgspec.msgpack.encode(clicks[3:])
    assert len(encode_patch(compute_patch(old, new))) < len(msgspec.msgpack.encode(clicks[2000:])) + 60


def test_unrelated_or_shuffled_strings_give_a_correct_patch():
    random = np.random.default_rng(0)
    old = random.bytes(1 << 20)
    for new in (random.bytes(1 << 20), random.permutation(np.frombuffer(old, "V128")).tobytes()):
        assert apply_patch(old, compute_patch(old, new)) == new
