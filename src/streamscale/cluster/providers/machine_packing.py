"""Finds machines whose agents fit into the room that released agents have left on others. No I/O."""

from collections import Counter
from collections.abc import Mapping


class MachinePacker:
    """A machine's capacity is the most agents that it was seen to run, which accounts for other tenants' pods."""

    def __init__(self) -> None:
        self.emptying_machines: set[str] = set()
        self._capacities = Counter[str]()
        self._counts = Counter[str]()
        self._changed_at_s = 0.0

    def select_nodes_to_drain(self, machines: Mapping[str, str], delay_s: float, now_s: float) -> list[str]:
        """machines has each node's machine, or "" if it has none yet. It must be unchanged for delay_s."""
        if (counts := Counter(machines.values())) != self._counts:
            self._counts, self._changed_at_s = counts, now_s
            self._capacities = Counter({name: max(count, self._capacities[name]) for name, count in counts.items()})
            self.emptying_machines &= counts.keys()
        if "" in counts or now_s < self._changed_at_s + delay_s:
            return []
        surplus_count, selected = self._capacities.total() - counts.total(), set()
        for name, _ in reversed(counts.most_common()):
            if self._capacities[name] <= surplus_count:
                surplus_count -= self._capacities[name]
                selected.add(name)
        if selected:
            # Other pods may have taken the room, so it is tried only once.
            self.emptying_machines, self._capacities = selected, counts
        return [node_id for node_id, name in machines.items() if name in selected]
