"""The placement with which a wide job leaves some nodes soonest.

A replacement would load a whole node's state on one link. If the subtasks are removed instead, all other nodes load a
small part each, and nothing else moves.
"""

from collections.abc import Iterator, Mapping

from streamscale.autoscaler.settings import get_group_bounds
from streamscale.control.job import ManagedJob
from streamscale.graph.assignment import Slot, get_slot_shares
from streamscale.scheduler.demand import WeightedPlacement, get_worker_memory_bytes
from streamscale.scheduler.ledger import Ledger
from streamscale.scheduler.shares import LOAD_TOLERANCE


def plan_eviction(ledger: Ledger, job: ManagedJob, node_ids: list[str], max_loss: float) -> WeightedPlacement:
    """Return the job's placement without the stragglers node_ids, of which the first have priority.

    A group gives up at most max_loss of its capacity. Its further subtasks move to idle slots; if those run out, the
    job keeps that node.
    """
    current, bounds = job.current, get_group_bounds(job.view.graph, job.view.settings)
    shares = {name: get_slot_shares(slots, current.shares.get(name)) for name, slots in current.placement.items()}
    capacities = {name: sum([_get_speed(ledger, slot) for slot in each]) for name, each in shares.items()}
    min_capacities = {name: (1 - max_loss) * capacity for name, capacity in capacities.items()}
    idle_slots = list(_iterate_idle_slots(ledger, job))
    for node_id in node_ids:
        trial, trial_capacities, used_count = {name: dict(each) for name, each in shares.items()}, dict(capacities), 0
        for name, group_shares in trial.items():
            for slot in [slot for slot in group_shares if slot.node_id == node_id]:
                share = group_shares.pop(slot)
                trial_capacities[name] -= _get_speed(ledger, slot)
                if trial_capacities[name] < min_capacities[name] or len(group_shares) < bounds[name][0]:
                    group_shares.update(dict.fromkeys(idle_slots[used_count : used_count + 1], share))
                    trial_capacities[name], used_count = trial_capacities[name] + 1, used_count + 1
        if used_count <= len(idle_slots):
            shares, capacities, idle_slots = trial, trial_capacities, idle_slots[used_count:]
    result = WeightedPlacement({}, {})
    for name, group_shares in shares.items():
        count = max(len(group_shares), bounds[name][0])
        if group_shares.keys() == set(current.placement[name]) or count > len(group_shares):
            result.placement[name] = current.placement[name]
            result.shares.update({name: current.shares[name]} if name in current.shares else {})
            continue
        result.placement[name] = tuple(group_shares)
        if job.demand[name].is_divisible and (weights := _fill_shares(ledger, group_shares)):
            result.shares[name] = weights
    return result


def _get_speed(ledger: Ledger, slot: Slot) -> float:
    return ledger.straggler_speeds.get(slot.node_id, 1.0)


def _fill_shares(ledger: Ledger, shares: Mapping[Slot, float]) -> tuple[float, ...]:
    """Return shares with a sum of 1, in which no remaining straggler's has grown. Return () if they are equal."""
    growing = {slot for slot in shares if slot.node_id not in ledger.straggler_speeds} or shares.keys()
    ratio = 1 + (1 - sum(shares.values())) / sum([share for slot, share in shares.items() if slot in growing])
    filled = tuple([share * ratio if slot in growing else share for slot, share in shares.items()])
    return filled if (max(filled) - min(filled)) * len(filled) > LOAD_TOLERANCE else ()


def _iterate_idle_slots(ledger: Ledger, job: ManagedJob) -> Iterator[Slot]:
    """Yield the slots that could take any of the job's subtasks. The nodes take turns, which spreads the state."""
    used_slots = {slot for slots in job.current.placement.values() for slot in slots}
    max_bytes = max(1, *[group.subtask_bytes for group in job.demand.values()])
    memory_bytes, entries = get_worker_memory_bytes(job.demand), list[tuple[int, Slot]]()
    for node in ledger.nodes.values():
        count = min(node.spare_slots, node.count_free_workers(memory_bytes), node.free_bytes // max_bytes)
        if node.is_ready and count > 0:
            slots = (Slot(node.node_id, index) for index in range(node.capacity.slot_count))
            entries += enumerate([slot for slot in slots if slot not in used_slots][:count])
    return (slot for _, slot in sorted(entries))
