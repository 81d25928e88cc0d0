"""How a forward group's records are distributed over its key groups."""

from dataclasses import dataclass
from functools import cache

import numpy as np

from streamscale.graph.key_groups import get_key_groups, mix_integers
from streamscale.scenario.curve import Floats
from streamscale.scenario.demand import get_key_profile
from streamscale.scenario.format import JobTable
from streamscale.scenario.keys import HOT_KEY, KeyDistribution
from streamscale.scenario.model import build_graph
from streamscale.scenario.simulator.topology import sum_by_index

# This many of the most frequent keys are hashed one by one. The others are spread evenly.
HASHED_KEY_COUNT = 100_000


@dataclass(frozen=True)
class KeyGroupWeights:
    shares: Floats  # of the group's records, by key group
    hot_key_group: int | None  # receives the records of set_hot_key; None if they do not concentrate
    is_round_robin: bool = False  # records are spread evenly over the subtasks, whatever their key

    def get_shares(self, hot_key_share: float) -> Floats:
        if self.hot_key_group is None or not hot_key_share:
            return self.shares
        shares = self.shares * (1 - hot_key_share)
        shares[self.hot_key_group] += hot_key_share
        return shares

    def estimate_shares(self, hot_key_share: float, record_count: float, random: np.random.Generator) -> Floats:
        """Return the shares as a coordinator estimates them from a sample of record_count records."""
        shares = self.get_shares(hot_key_share)
        if record_count < 1 or self.is_round_robin:
            return shares
        mean, variance = 1 / np.count_nonzero(shares), shares[shares > 0].var()
        weight = variance / (variance + mean / record_count)  # it regresses sampling noise to the mean
        sample = random.poisson(shares * record_count) / record_count
        return np.asarray(weight * sample + (1 - weight) * mean * (shares > 0))


@cache
def get_key_group_weights(table: JobTable) -> dict[str, KeyGroupWeights]:
    """Return the weights of each forward group."""
    return {name: _build_weights(table, name) for name in build_graph(table).groups}


def _build_weights(table: JobTable, group: str) -> KeyGroupWeights:
    graph, count = build_graph(table), table.key_groups
    specs = [graph.operators_by_name[name] for name in graph.groups[group].operators]
    keyed = [spec for spec in specs if spec.is_stateful or any(edge.partitioning == "hash" for edge in spec.inputs)]
    if not keyed and specs[0].kind == "source":
        source = next(source for source in table.sources if source.name == group)
        partition_shares = KeyDistribution(source.key_count, source.partitions, source.zipf_exponent).partition_shares
        return KeyGroupWeights(sum_by_index(np.arange(source.partitions) % count, partition_shares, count), 0)
    is_combined = keyed and any(each.combine and each.name == keyed[0].name for each in table.operators)
    if not keyed or is_combined or _follows_window(table, keyed[0].name):
        return KeyGroupWeights(np.full(count, 1 / count), None, is_round_robin=not keyed)
    bin_shares, bin_sizes = get_key_profile(table, keyed[0].name)
    keys = np.arange(min(HASHED_KEY_COUNT, round(bin_sizes.sum())))
    key_shares = bin_shares[np.searchsorted(np.cumsum(bin_sizes), keys + 0.5)]
    key_groups = get_key_groups(mix_integers(keys), count)
    shares = sum_by_index(key_groups, key_shares, count) + max(0.0, 1 - key_shares.sum()) / count
    return KeyGroupWeights(shares, int(key_groups[HOT_KEY]))


@cache
def _follows_window(table: JobTable, operator: str) -> bool:
    """Return whether all input of operator derives from window results, of which each key has equally many."""
    operators = build_graph(table).operators_by_name
    upstreams = [operators[edge.upstream] for edge in operators[operator].inputs]
    return bool(upstreams) and all(spec.kind == "window" or _follows_window(table, spec.name) for spec in upstreams)
