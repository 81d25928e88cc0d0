"""The sequential oracles use the engine's branch ranks, so these tests check them against an enumeration of paths."""

import random
from itertools import chain, combinations, product

import pytest

from streamscale.graph.spec import Edge, JobGraph, OperatorSpec
from streamscale.records.branch_ranks import compute_branch_ranks


def build_random_graph(generator):
    operators = [OperatorSpec(name, "source") for name in ("first", "second")]
    for index in range(6):
        upstreams = generator.choices(operators, k=generator.randint(1, 3))
        inputs = tuple(Edge(upstream.name, "hash") for upstream in upstreams)
        operators.append(OperatorSpec(f"step{index}", generator.choice(["keyed", "keyed", "window"]), inputs))
    return JobGraph(tuple(operators), 16)


def list_first_edges(graph, sender, name, index):
    """Return the first edge of each path from sender to input index of name that passes through no window."""
    upstream = graph.operators_by_name[graph.operators_by_name[name].inputs[index].upstream]
    if upstream.name == sender:
        return [(name, index)]
    indexes = () if upstream.kind == "window" else range(len(upstream.inputs))
    return [edge for each in indexes for edge in list_first_edges(graph, sender, upstream.name, each)]


@pytest.mark.parametrize("seed", range(3))
def test_branches_that_meet_have_distinct_ranks_in_the_order_of_their_first_union(seed):
    generator, pair_count = random.Random(seed), 0
    for _ in range(100):
        graph, merged_senders = build_random_graph(generator), set()
        ranks = compute_branch_ranks(graph)
        for sender, union in product(graph.operators_by_name, graph.operators):
            inputs = [list_first_edges(graph, sender, union.name, index) for index in range(len(union.inputs))]
            pairs = list(combinations(dict.fromkeys(chain(*inputs)), 2))
            for earlier, later in pairs:
                assert ranks[earlier] != ranks[later], graph
                assert sender in merged_senders or ranks[earlier] < ranks[later], graph
            if pairs:
                merged_senders.add(sender)
            pair_count += len(pairs)
    assert pair_count > 500
