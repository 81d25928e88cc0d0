"""Finds machines whose agents fit into the room that released agents have left on others. No I/O."""

import math
from collections import Counter
from collections.abc import Mapping


class MachinePacker:
    """A machine's capacity is the most agents that it was seen to run, which accounts for other tenants' pods."""

    def __init__(self) -> None:
        self.emptying_machines: set[str] = set()
        self._capacities = Counter[str]()
        self._surplus_since_s = math.inf

    def select_nodes_to_drain(self, machines: Mapping[str, str], delay_s: float, now_s: float) -> list[str]:
        """machines has each node's machine, or "" if it has none yet. A machine must have been surplus for delay_s."""
        counts = Counter(machines.values())
        self._capacities = Counter({name: max(count, self._capacities[name]) for name, count in counts.items()})
        self.emptying_machines &= counts.keys()
        surplus_count, selected = self._capacities.total() - counts.total(), set()
        for name, _ in reversed(counts.most_common()):
            if self._capacities[name] <= surplus_count and "" not in counts:
                surplus_count -= self._capacities[name]
                selected.add(name)
        self._surplus_since_s = min(self._surplus_since_s, now_s) if selected else math.inf
        if now_s < self._surplus_since_s + delay_s:
            return []
        # Other pods may have taken the room, so the part that this needs is tried only once.
        node_ids = [node_id for node_id, name in machines.items() if name in selected]
        free_counts = self._capacities - counts
        vacancies = [name for name, _ in counts.most_common() if name not in selected for _ in range(free_counts[name])]
        self._capacities -= Counter(vacancies[: len(node_ids)]) + Counter(
            {name: free_counts[name] for name in selected}
        )
        self.emptying_machines, self._surplus_since_s = selected, math.inf
        return node_ids
