"""The speeds of the simulated nodes, which differ and vary where machines share their hosts."""

import math

import numpy as np

from streamscale.scenario.curve import Floats
from streamscale.scenario.format import ScenarioTable
from streamscale.scenario.seeds import derive_seed, draw_normal
from streamscale.scenario.simulator import constants


def draw_slowdowns(table: ScenarioTable, node_count: int, now_s: float) -> Floats:
    """Return each node's time per record, relative to the mean. Their standard deviation is cluster.speed_spread."""
    indexes, deviations = np.arange(node_count), np.zeros(node_count)
    for period_s, variance_share in constants.SPEED_VARIANCE_SHARES.items():
        period_index, phase = divmod(now_s / period_s, 1)
        for offset, weight in enumerate((1 - phase, phase)):
            seed = derive_seed(table.seed, "speed", str(period_s), int(period_index) + offset)
            deviations += math.sqrt(variance_share * weight) * draw_normal(seed, indexes)
    shape = constants.SLOWDOWN_LOGNORMAL_SHAPE
    skewed = np.expm1(shape * deviations - shape**2 / 2) / math.sqrt(math.expm1(shape**2))
    return np.asarray(1 + table.cluster.speed_spread * skewed)
