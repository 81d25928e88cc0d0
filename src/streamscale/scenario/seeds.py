"""Random numbers that are functions of a seed and an index, so that any process can repeat any draw."""

from typing import Any

import numpy as np
import xxhash
from numpy.typing import NDArray

from streamscale.graph.key_groups import Hashes, mix_integers
from streamscale.scenario.curve import Floats


def derive_seed(seed: int, *labels: str | int) -> int:
    """Return an independent 63-bit seed for each combination of labels."""
    return xxhash.xxh3_64_intdigest(repr((seed, *labels)).encode()) >> 1


def convert_to_uniform(hashes: Hashes) -> Floats:
    """Map 64-bit hashes to [0, 1)."""
    return np.asarray((hashes >> np.uint64(11)).view(np.int64) * 2.0**-53)


def draw_uniform(seed: int, indexes: NDArray[Any]) -> Floats:
    return convert_to_uniform(mix_integers(indexes.astype(np.uint64, copy=False) ^ np.uint64(seed)))


def draw_normal(seed: int, indexes: NDArray[Any]) -> Floats:
    """Return a standard normal value for each index, by the Box-Muller transform."""
    radii = np.sqrt(-2 * np.log1p(-draw_uniform(derive_seed(seed, "radius"), indexes)))
    return np.asarray(radii * np.cos(2 * np.pi * draw_uniform(derive_seed(seed, "angle"), indexes)))
