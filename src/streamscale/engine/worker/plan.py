"""One worker's part of an assignment."""

import copy
from dataclasses import dataclass, field, replace

import numpy as np

from streamscale.api.encoded_source import EncodedSource
from streamscale.api.job import Job, KeyFunction, RecordKeyFunction, Vertex
from streamscale.engine.event_time.graph_order import (
    find_in_band_operators,
    find_marking_operators,
    find_related_sources,
)
from streamscale.engine.exchange.relay import build_relay_grid
from streamscale.engine.exchange.routing import Routing, Shuffle, plan_routing
from streamscale.engine.operators.combining import CombineOperator
from streamscale.engine.operators.stateless import RecordMapOperator
from streamscale.engine.operators.tables import LookupOperator
from streamscale.engine.operators.timed import TimedOperator
from streamscale.graph.assignment import Assignment, KeyGroupMask, Slot, get_slot_shares
from streamscale.graph.shifts import Holders, Shift, get_owning_workers, index_workers
from streamscale.graph.spec import TABLE_SUFFIX, JobGraph
from streamscale.records.branch_ranks import compute_branch_ranks


@dataclass
class OutputEdge:
    operator_index: int
    input_index: int
    get_keys: KeyFunction | RecordKeyFunction | None
    shuffle: Shuffle | None  # None passes the batch itself to an operator in this worker
    branch_rank: int
    group: str  # of the receiver
    is_right_side: bool = False  # of a join


@dataclass
class OperatorPlan:
    name: str
    group: str
    subtask_indexes: list[int]
    assigned: KeyGroupMask
    owned: KeyGroupMask  # with the borrowed key groups, and without the lent ones
    is_routed_by_key: bool
    # By origin (see OriginReport): the fraction of the operator's latest input that derived from it.
    origin_shares: dict[str, float]
    load_weight: float  # the worker's share of the forward group, relative to an equal share
    expected_message_count: int = 0
    outputs: list[OutputEdge] = field(default_factory=list)
    # Of a source that merges by event time: where its CutProposal goes, one for each related source.
    proposal_edges: list[Shuffle] = field(default_factory=list)
    step_edges: list[Shuffle] = field(default_factory=list)  # likewise its ReaderSteps, for each InBandOperator
    table_edges: list[tuple[str, Shuffle]] = field(default_factory=list)  # of a table: to each lookup, with its group
    marks_results: bool = False  # see OperatorStep
    is_routed_evenly: bool = False
    watermark_name: str = ""  # the operator whose watermark it has: itself, or the window for which it combines
    chain_indexes: list[int] = field(default_factory=list)  # of a source: the operators for run_source_chain
    runs_ahead: bool = False  # its later epochs go before the earlier ones of the worker's other operators


class WorkerPlan:
    def __init__(self, job: Job, graph: JobGraph, slot: Slot, assignment: Assignment, addresses: dict[Slot, str]):
        self.assignment = assignment
        self.addresses = addresses
        # The index of the slot's first subtask in the placement, or the subtask count if it has none.
        self.part_index = [*assignment.list_subtask_slots(), slot].index(slot)
        # By operator index, for the operators that have a subtask on the slot.
        self.operators: dict[int, OperatorPlan] = {}
        self.in_band_operators = find_in_band_operators(job)
        self._slot = slot
        self._key_group_count = graph.key_group_count
        self._relay_receivers: set[str] = set()
        # By group: the index of each of its workers. Subtasks of a group that share a slot run merged.
        self._workers = {group: index_workers(slots) for group, slots in assignment.placement.items()}
        self._holders: dict[str, Holders] = {}  # of the groups that this worker runs or sends to
        routing, input_origins = plan_routing(job), _list_input_origins(job)
        self._slot_shares = {
            group: get_slot_shares(slots, assignment.shares.get(group)) for group, slots in assignment.placement.items()
        }
        related_sources = find_related_sources(job)
        branch_ranks, marking_names = compute_branch_ranks(graph), find_marking_operators(job)
        plans: dict[str, OperatorPlan] = {}
        for index, vertex in enumerate(job.vertices):
            name = vertex.spec.name
            group = graph.group_names[name]
            receivers = self._workers[group]
            if slot in receivers:
                subtasks = [subtask for subtask, worker in enumerate(assignment.placement[group]) if worker == slot]
                owned = assignment.get_owned_mask(group, slot)
                shares = dict.fromkeys(input_origins[name], 1 / len(input_origins[name]))
                weight = len(receivers) * self._slot_shares[group][slot] or 1.0
                self._get_holders(group)
                plans[name] = OperatorPlan(name, group, subtasks, owned, owned, "key" in routing[name], shares, weight)
                plans[name].is_routed_evenly = "even" in routing[name]
                plans[name].marks_results = name in marking_names
                plans[name].watermark_name = _get_watermark_name(vertex)
                self.operators[index] = plans[name]
            for input_index, (input_, mode) in enumerate(zip(vertex.inputs, routing[name], strict=True)):
                if shuffle := self._add_edge(graph.group_names[input_.upstream], group, index, input_index, mode):
                    rank = branch_ranks.get((name, input_index), 0)
                    edge = OutputEdge(index, input_index, input_.get_keys, shuffle, rank, group, input_.is_right_side)
                    plans[input_.upstream].outputs.append(edge)
        for index, name in enumerate(graph.operators_by_name):
            for input_index, sender in enumerate(related_sources.get(name, ())):
                if shuffle := self._add_edge(graph.group_names[sender], graph.group_names[name], index, input_index):
                    plans[sender].proposal_edges.append(shuffle)
        for index, vertex in enumerate(job.vertices):
            name, operator = vertex.spec.name, self.in_band_operators.get(_get_watermark_name(vertex))
            for input_index, sender in enumerate(operator.related_sources if operator else (), len(vertex.inputs)):
                if shuffle := self._add_edge(graph.group_names[sender], graph.group_names[name], index, input_index):
                    plans[sender].step_edges.append(shuffle)
            if isinstance(vertex.implementation, LookupOperator):
                sender, group = vertex.implementation.table + TABLE_SUFFIX, graph.group_names[name]
                if shuffle := self._add_edge(graph.group_names[sender], group, index, len(vertex.inputs)):
                    plans[sender].table_edges.append((group, shuffle))
        for plan in plans.values():
            # A function may modify its input, so only a sole consumer can get the batch without a copy.
            sole = plan.outputs[0] if len(plan.outputs) == 1 else None
            if sole and routing[graph.operators[sole.operator_index].name][sole.input_index] == "local":
                sole.shuffle = None
        for index, plan in self.operators.items():
            plan.chain_indexes = list_chain_indexes(job, index)
        self._mark_leading_operators(graph)

    def apply_shift(self, shift: Shift) -> "WorkerPlan":
        """Return a copy, since earlier epochs may still be queued. The workers and their messages stay the same."""
        holders = {group: shift[group].apply_to(self._holders[group]) for group in shift.keys() & self._holders.keys()}
        if not holders:
            return self
        plan = copy.copy(self)
        plan._holders, plan.operators = self._holders | holders, {}
        for index, operator in self.operators.items():
            outputs = [
                replace(edge, shuffle=edge.shuffle.replace_receivers(holders[edge.group]))
                if edge.shuffle and edge.group in holders
                else edge
                for edge in operator.outputs
            ]
            owned = operator.owned
            if operator.group in holders:
                owned = holders[operator.group] == self.get_worker_index(operator.group)
            plan.operators[index] = replace(operator, outputs=outputs, owned=owned)
        return plan

    def list_routed_groups(self) -> set[str]:
        """Return the groups that this worker runs or sends records to."""
        operators = self.operators.values()
        return {each.group for each in operators} | {edge.group for each in operators for edge in each.outputs}

    def get_worker_index(self, group: str) -> int:
        return self._workers[group][self._slot]

    def is_in_band(self, operator_index: int) -> bool:
        """Return whether the operator has an in-band watermark, which moves with its key groups."""
        return self.operators[operator_index].watermark_name in self.in_band_operators

    def count_workers(self, group: str) -> int:
        return len(self._workers[group])

    def get_owned_key_groups(self, operator_index: int) -> KeyGroupMask:
        if operator_index in self.operators:
            return self.operators[operator_index].owned
        return np.zeros(self._key_group_count, bool)

    def split_by_owner(self, group: str, key_groups: KeyGroupMask) -> dict[str, KeyGroupMask]:
        """Return, for the address of each other worker that owns some of key_groups, those that it owns."""
        owners, workers = self._get_holders(group), list(self._workers[group])
        indexes = [index for index in set(owners[key_groups].tolist()) if workers[index] != self._slot]
        return {self.addresses[workers[index]]: key_groups & (owners == index) for index in indexes}

    def get_peer_addresses(self) -> set[str]:
        """Return the workers to which this one sends or relays a message in every epoch."""
        shuffles = [output.shuffle for plan in self.operators.values() for output in plan.outputs if output.shuffle]
        shuffles += [shuffle for plan in self.operators.values() for shuffle in plan.proposal_edges + plan.step_edges]
        shuffles += [shuffle for plan in self.operators.values() for _, shuffle in plan.table_edges]
        return {address for shuffle in shuffles for address in shuffle.get_first_hops()} | self._relay_receivers

    def _mark_leading_operators(self, graph: JobGraph) -> None:
        """Let a source's group run ahead if this worker also receives from it, among others.

        Otherwise no receiver could start an epoch before this worker had processed the previous one, and every epoch
        would take as long as its slowest worker.
        """
        source_groups = {graph.group_names[name] for name in graph.sources}
        leading_groups = {
            plan.group
            for plan in self.operators.values()
            for edge in plan.outputs
            if plan.group in source_groups and (receiver := self.operators.get(edge.operator_index))
            if receiver.group != plan.group and self.count_workers(receiver.group) > 1
        }
        for plan in self.operators.values():
            plan.runs_ahead = plan.group in leading_groups

    def _add_edge(
        self, sender_group: str, group: str, operator_index: int, input_index: int, mode: Routing = "even"
    ) -> Shuffle | None:
        """Count the messages that this worker receives over an edge, and return its sending side if it has one."""
        senders, receivers, own_address = (
            self._workers[sender_group],
            self._workers[group],
            self.addresses.get(self._slot, ""),
        )
        if self._slot not in senders and self._slot not in receivers:
            return None
        origins = [own_address] if mode == "local" else [self.addresses[worker] for worker in senders]
        targets = [own_address] if mode == "local" else [self.addresses[worker] for worker in receivers]
        grid = build_relay_grid(origins, targets, [self._slot_shares[group][worker] for worker in receivers])
        if self._slot in receivers:
            message_count = grid.count_relays(own_address) if grid else len(origins)
            self.operators[operator_index].expected_message_count += message_count
            self._relay_receivers.update(grid.list_relayed_receivers(own_address) if grid else ())
        if self._slot not in senders:
            return None
        hops, owners = grid.list_hops(own_address) if grid else [], self._get_holders(group)
        return Shuffle(operator_index, input_index, origins.index(own_address), targets, hops, owners, mode == "key")

    def _get_holders(self, group: str) -> Holders:
        if group not in self._holders:
            self._holders[group] = get_owning_workers(self.assignment, group)
        return self._holders[group]


def list_chain_indexes(job: Job, source_index: int) -> list[int]:
    """Return the per-record operators that follow an EncodedSource in its subtasks, up to a branch, union or key."""
    vertex, indexes = job.vertices[source_index], list[int]()
    if not (isinstance(vertex.implementation, EncodedSource) and vertex.implementation.can_defer_decoding()):
        return indexes
    while True:
        receivers = [
            index
            for index, each in enumerate(job.vertices)
            for edge in each.inputs
            if edge.upstream == vertex.spec.name
        ]
        if len(receivers) != 1:
            return indexes
        vertex = job.vertices[receivers[0]]
        is_forward = [edge.partitioning for edge in vertex.spec.inputs] == ["forward"] and not vertex.inputs[0].get_keys
        if not (is_forward and type(vertex.implementation) is RecordMapOperator):
            return indexes
        indexes += receivers


def _get_watermark_name(vertex: Vertex) -> str:
    return vertex.implementation.window_name if isinstance(vertex.implementation, CombineOperator) else vertex.spec.name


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
