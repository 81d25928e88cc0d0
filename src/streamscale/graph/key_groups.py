"""Stable key hashing. Stored state depends on these functions, so their results must never change."""

from contextlib import suppress
from typing import Any

import numpy as np
import xxhash
from numpy.typing import NDArray

Hashes = NDArray[np.uint64]

# NumPy would convert a scalar operand to such an array in every call, which takes longer than a small operation.
_INCREMENT, _FIRST_MULTIPLIER, _SECOND_MULTIPLIER, _27, _30, _31, _32 = (
    np.array(each, np.uint64) for each in (0x9E3779B97F4A7C15, 0xBF58476D1CE4E5B9, 0x94D049BB133111EB, 27, 30, 31, 32)
)


def mix_integers(values: NDArray[Any]) -> Hashes:
    """Apply the SplitMix64 output function, a bijection on 64-bit integers."""
    mixed = values.astype(np.uint64)
    mixed += _INCREMENT
    mixed ^= mixed >> _30
    mixed *= _FIRST_MULTIPLIER
    mixed ^= mixed >> _27
    mixed *= _SECOND_MULTIPLIER
    mixed ^= mixed >> _31
    return mixed


def hash_keys(keys: NDArray[Any]) -> tuple[Hashes, Hashes]:
    """Return (hashes, tags), the two halves of each key's 128-bit identity.

    keys is an int64 array, or an object array of str and int. An integer has tag 0 in both.
    """
    if keys.dtype != object:
        return mix_integers(keys), np.zeros(len(keys), np.uint64)
    with suppress(TypeError):  # unless every key is a string
        digests = b"".join(map(xxhash.xxh3_128_digest, map(str.encode, keys.tolist())))
        hashes, tags = np.frombuffer(digests, "<u8").reshape(-1, 2).T.copy()
        return hashes, tags
    is_text = np.array([isinstance(key, str) for key in keys.tolist()], bool)
    digests = b"".join([xxhash.xxh3_128_digest(key.encode()) for key in keys[is_text].tolist()])
    words = np.zeros((2, len(keys)), np.uint64)
    words[:, is_text] = np.frombuffer(digests, "<u8").reshape(-1, 2).T
    words[0, ~is_text] = mix_integers(keys[~is_text].astype(np.int64))
    return words[0], words[1]


def get_key_groups(hashes: Hashes, key_group_count: int) -> NDArray[np.int64]:
    """Map hashes to key groups by their upper 32 bits; the lower bits stay uniform within a key group."""
    return (((hashes >> _32) * np.uint64(key_group_count)) >> _32).view(np.int64)


def get_partition_key_group(partition_index: int, key_group_count: int) -> int:
    """Return the key group whose owner reads the source partition."""
    return partition_index % key_group_count
