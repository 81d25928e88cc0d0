"""Orders nodes so that a job's, and the cluster's, are spread over zones. See journal/zones.md."""

from collections import Counter
from collections.abc import Iterable

from streamscale.scheduler.ledger import LedgerNode


def rank_within_zones(nodes: Iterable[LedgerNode], held_nodes: Iterable[LedgerNode] = ()) -> dict[LedgerNode, int]:
    """Return for each of nodes how many of held_nodes, and of the nodes before it, are in its zone.

    Sorted by these ranks, every prefix of nodes balances the zones as far as it can. A single zone keeps its order.
    """
    counts, ranks = Counter(node.zone for node in held_nodes), {}
    for node in nodes:
        ranks[node] = counts[node.zone]
        counts[node.zone] += 1
    return ranks
