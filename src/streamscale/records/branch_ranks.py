"""The order of the copies of one record that take different branches and meet again."""

from collections import defaultdict

from streamscale.graph.spec import JobGraph

# The name of the receiving operator, and the index of the edge among its inputs.
EdgeId = tuple[str, int]


def compute_branch_ranks(graph: JobGraph) -> dict[EdgeId, int]:
    """Number each operator's output edges that meet again, in the order of the inputs of the first union of them."""
    ordered_edges = defaultdict[str, list[EdgeId]](list)  # by sender
    upstream_edges: dict[str, dict[EdgeId, str]] = {}  # by operator: the sender of each edge that its output has passed
    for operator in graph.operators:
        senders: dict[EdgeId, str] = {}
        for index, edge in enumerate(operator.inputs):
            senders |= upstream_edges[edge.upstream] | {(operator.name, index): edge.upstream}
        upstream_edges[operator.name] = {} if operator.kind == "window" else senders
        branches = defaultdict[str, list[EdgeId]](list)
        for edge_id, sender in senders.items():
            branches[sender].append(edge_id)
        for sender, edge_ids in branches.items():
            if len(edge_ids) > 1:
                _insert_missing_edges(ordered_edges[sender], edge_ids)
    return {edge_id: rank for edge_ids in ordered_edges.values() for rank, edge_id in enumerate(edge_ids)}


def _insert_missing_edges(ordered: list[EdgeId], edge_ids: list[EdgeId]) -> None:
    """Insert each of edge_ids that ordered lacks before its successor in edge_ids."""
    index = len(ordered)
    for edge_id in reversed(edge_ids):
        if edge_id not in ordered:
            ordered.insert(index, edge_id)
        index = ordered.index(edge_id)
