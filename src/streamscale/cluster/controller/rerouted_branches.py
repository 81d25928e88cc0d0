"""Detects a branch that moves around an operator while other branches of its source still pass through it."""

from collections import Counter
from collections.abc import Iterable

from streamscale.graph.spec import JobGraph


def find_rerouted_operators(first: JobGraph, second: JobGraph, name: str, origins: Iterable[str]) -> set[str]:
    """Return the operators that one of origins reaches in second on fewer paths through name, and more around it.

    Counting paths also finds a renamed branch, and ignores one that is only added or only removed.
    """
    rerouted_names: set[str] = set()
    for origin in origins:
        first_through, first_around = _count_paths(first, origin, name)
        second_through, second_around = _count_paths(second, origin, name)
        rerouted_names.update((first_through - second_through) & (second_around - first_around))
    return rerouted_names


def _count_paths(graph: JobGraph, origin: str, name: str) -> tuple[Counter[str], Counter[str]]:
    """Return the number of paths from origin to each operator that include name, and of those that do not."""
    through, around = Counter[str](), Counter({origin: 1})
    for operator in graph.operators:
        for edge in operator.inputs:
            through[operator.name] += through[edge.upstream]
            around[operator.name] += around[edge.upstream]
        if operator.name == name:
            through[name] += around.pop(name, 0)
    return through, around
