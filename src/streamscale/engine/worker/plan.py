"""One worker's part of an assignment."""

from dataclasses import dataclass, field

import numpy as np

from streamscale.engine.api import Job, KeyFunction, RecordKeyFunction
from streamscale.engine.exchange.relay import build_relay_grid
from streamscale.engine.exchange.routing import Shuffle, plan_routing
from streamscale.engine.operators.timed import TimedOperator
from streamscale.graph.assignment import Assignment, KeyGroupMask, Slot, get_slot_shares
from streamscale.graph.spec import JobGraph


@dataclass
class OutputEdge:
    operator_index: int
    input_index: int
    get_keys: KeyFunction | RecordKeyFunction | None
    shuffle: Shuffle | None  # None passes the batch itself to an operator in this worker


@dataclass
class OperatorPlan:
    name: str
    group: str
    subtask_indexes: list[int]
    owned: KeyGroupMask
    is_routed_by_key: bool
    # By origin (see OriginReport): the fraction of the operator's latest input that derived from it.
    origin_shares: dict[str, float]
    load_weight: float  # the worker's share of the forward group, relative to an equal share
    expected_message_count: int = 0
    outputs: list[OutputEdge] = field(default_factory=list)


class WorkerPlan:
    def __init__(self, job: Job, graph: JobGraph, slot: Slot, assignment: Assignment, addresses: dict[Slot, str]):
        self.assignment = assignment
        self.addresses = addresses
        # The index of the slot's first subtask in the placement, or the subtask count if it has none.
        self.part_index = [*assignment.list_subtask_slots(), slot].index(slot)
        # By operator index, for the operators that have a subtask on the slot.
        self.operators: dict[int, OperatorPlan] = {}
        self._slot = slot
        self._key_group_count = graph.key_group_count
        self._relay_receivers: set[str] = set()
        # By group: the index of each of its workers. Subtasks of a group that share a slot run merged.
        self._workers = {
            group: {worker: index for index, worker in enumerate(dict.fromkeys(slots))}
            for group, slots in assignment.placement.items()
        }
        routing, input_origins = plan_routing(job), _list_input_origins(job)
        slot_shares = {
            group: get_slot_shares(slots, assignment.shares.get(group)) for group, slots in assignment.placement.items()
        }
        plans: dict[str, OperatorPlan] = {}
        for index, vertex in enumerate(job.vertices):
            name = vertex.spec.name
            group = graph.group_names[name]
            receivers = self._workers[group]
            if slot in receivers:
                subtasks = [subtask for subtask, worker in enumerate(assignment.placement[group]) if worker == slot]
                owned = assignment.get_owned_mask(group, slot)
                shares = dict.fromkeys(input_origins[name], 1 / len(input_origins[name]))
                weight = len(receivers) * slot_shares[group][slot] or 1.0
                plans[name] = OperatorPlan(name, group, subtasks, owned, "key" in routing[name], shares, weight)
                self.operators[index] = plans[name]
            for input_index, (input_, mode) in enumerate(zip(vertex.inputs, routing[name], strict=True)):
                senders = self._workers[graph.group_names[input_.upstream]]
                if slot not in senders and slot not in receivers:
                    continue
                own_address = addresses[slot]
                origins = [own_address] if mode == "local" else [addresses[worker] for worker in senders]
                targets = [own_address] if mode == "local" else [addresses[worker] for worker in receivers]
                grid = build_relay_grid(origins, targets)
                if slot in receivers:
                    plans[name].expected_message_count += grid.count_relays(own_address) if grid else len(origins)
                    self._relay_receivers.update(grid.list_relayed_receivers(own_address) if grid else ())
                if slot in senders:
                    owners = self._get_owning_workers(group)
                    hops = grid.list_hops(own_address) if grid else []
                    shuffle = Shuffle(
                        index, input_index, origins.index(own_address), targets, hops, owners, mode == "key"
                    )
                    plans[input_.upstream].outputs.append(OutputEdge(index, input_index, input_.get_keys, shuffle))
        for plan in plans.values():
            # A function may modify its input, so only a sole consumer can get the batch without a copy.
            sole = plan.outputs[0] if len(plan.outputs) == 1 else None
            if sole and routing[graph.operators[sole.operator_index].name][sole.input_index] == "local":
                sole.shuffle = None

    def get_owned_key_groups(self, operator_index: int) -> KeyGroupMask:
        if operator_index in self.operators:
            return self.operators[operator_index].owned
        return np.zeros(self._key_group_count, bool)

    def split_by_owner(self, group: str, key_groups: KeyGroupMask) -> dict[str, KeyGroupMask]:
        """Return, for the address of each other worker that owns some of key_groups, those that it owns."""
        owners, workers = self._get_owning_workers(group), list(self._workers[group])
        indexes = [index for index in set(owners[key_groups].tolist()) if workers[index] != self._slot]
        return {self.addresses[workers[index]]: key_groups & (owners == index) for index in indexes}

    def get_peer_addresses(self) -> set[str]:
        """Return the workers to which this one sends or relays a message in every epoch."""
        shuffles = [output.shuffle for plan in self.operators.values() for output in plan.outputs if output.shuffle]
        return {address for shuffle in shuffles for address in shuffle.get_first_hops()} | self._relay_receivers

    def _get_owning_workers(self, group: str) -> np.typing.NDArray[np.uint16]:
        worker_indexes = np.array([self._workers[group][slot] for slot in self.assignment.placement[group]], np.uint16)
        return worker_indexes[self.assignment.get_owners(group)]


def _list_input_origins(job: Job) -> dict[str, set[str]]:
    """Return, for each operator, the origins from which its input derives. A source is its own."""
    inputs: dict[str, set[str]] = {}
    outputs: dict[str, set[str]] = {}
    for vertex in job.vertices:
        name = vertex.spec.name
        inputs[name] = outputs[name] = {origin for each in vertex.inputs for origin in outputs[each.upstream]} or {name}
        if isinstance(vertex.implementation, TimedOperator):
            outputs[name] = {name} if vertex.spec.kind == "window" else {name, *inputs[name]}
    return inputs
