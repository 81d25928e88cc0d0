"""Paces the replacement of agents that were created from an earlier template. No I/O."""

from collections.abc import Collection

# Each replaced node is paid twice while its replacement starts, and moves its state.
MAX_REPLACED_FRACTION = 0.05


class Rollout:
    def __init__(self) -> None:
        self._draining_ids: set[str] = set()

    def select_nodes_to_drain(self, outdated_ids: Collection[str], node_count: int, is_stalled: bool) -> set[str]:
        """is_stalled is True while a new agent fails to start: a broken template must not replace working agents."""
        self._draining_ids.intersection_update(outdated_ids)
        free_count = max(1, int(MAX_REPLACED_FRACTION * node_count)) - len(self._draining_ids)
        if free_count > 0 and not is_stalled:
            self._draining_ids.update(sorted(set(outdated_ids) - self._draining_ids)[:free_count])
        return set(self._draining_ids)
