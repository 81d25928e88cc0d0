"""A model worker that follows protocol/worker.py and trusts its coordinator, so wrong commands give wrong output.

The job is events -> count -> publish. An event is (partition, offset). A key group's state is the list of its
(epoch, event) pairs, and each output record is (key group, event, length of that list).
"""

import itertools
from collections import defaultdict, deque

import msgspec
import numpy as np

from streamscale.checkpoint.receipts import SinkReceipt
from streamscale.checkpoint.references import ObjectRange, OutputInfo, OutputRef, SegmentInfo, SegmentRef
from streamscale.cluster.coordinator.rescaling.loans import MAX_REMAINING_BYTES
from streamscale.graph.shifts import get_owning_workers, index_workers, map_owning_workers
from streamscale.graph.spec import Edge, JobGraph, OperatorSpec
from streamscale.protocol import worker as protocol
from streamscale.protocol.deploy_bases import DeployBases
from streamscale.protocol.work_samples import WorkSample, encode_sample

KEY_GROUP_COUNT = 6
GRAPH = JobGraph(
    (
        OperatorSpec("events", "source", max_parallelism=2),
        OperatorSpec("count", "keyed", (Edge("events", "hash"),), max_parallelism=4),
        OperatorSpec("publish", "sink", (Edge("count", "forward"),), publishes=True),
    ),
    KEY_GROUP_COUNT,
)


def get_key_group(event):
    return (event[0] + event[1] * 5 + event[1] // 7) % KEY_GROUP_COUNT


def decode_output(output):
    return msgspec.msgpack.decode(output.content, type=list[tuple[int, tuple[int, int], int]])


class DataPlane:
    """The source, the exchange between workers, the stored segments and the external sink."""

    def __init__(self):
        self.read_bytes = 0.0  # of values, for each key group and epoch
        self.end_offsets = [0, 0]  # by partition, whose name is its position here
        self.cuts = defaultdict(dict)  # (attempt, epoch) -> partition index -> (events, next offset)
        self.handovers = {}  # (attempt, epoch, key group) -> changes
        self.transfers = {}  # (attempt, epoch, key group) -> the state that a shift moves
        self.get_work_s = None  # by slot and epoch, for the work samples. Without it the workers send none.
        self.workers = {}  # by (attempt, slot)
        self.process_ids = itertools.count()
        self.poll_count = 0
        self.segments = {}
        self.published = defaultdict(list)  # by key group
        self.published_parts = []  # including those that the cursors skip
        self.cursors = defaultdict(int)
        self.nodes_without_sink = set()
        self.announced_commits = set()  # (attempt, epoch)
        self.key_group_bytes = None  # the sizes that the workers report for count, if any
        self.error = ""  # what the job's code raises


class ModelWorker:
    def __init__(self, data, slot, program, attempt, emit):
        self.program = program
        self.attempt = attempt
        self.variables = {}
        self.address = f"{slot.node_id}:{slot.index}/{next(data.process_ids)}"
        self.deploy = None  # the latest, as it was received
        self.preloads = []
        self.bases = DeployBases()
        self._early_commands = []
        self._data = data
        self._slot = slot
        self._emit = emit
        self._state = {}
        self._assignment = None
        self._subtask_slots, self._placements = {}, {}  # by generation

    def handle_command(self, command):
        if isinstance(command, protocol.Deploy):
            self._handle_deploy(command)
        elif self.deploy is None or command.attempt != self.attempt:
            self._early_commands.append(command)
            return
        match command:
            case protocol.StartEpoch():
                self._deferred[command.epoch] = command
                self._start_decided_epochs()
            case protocol.ShiftDecision() if start := self._deferred.get(command.epoch):
                groups = [group for group in start.deferred_groups if group not in command.groups]
                shift = start.shift | command.shift
                self._deferred[command.epoch] = msgspec.structs.replace(start, deferred_groups=groups, shift=shift)
                self._start_decided_epochs()
            case protocol.DownloadCopies():
                self._emit(protocol.CopiesDownloaded(self.attempt, command.generation, command.group))
            case protocol.PollSources():
                self._emit(protocol.SourcesPolled(self.attempt, command.poll_number, self._has_new_input()))
            case protocol.Commit():
                self._publish_epoch = command.publish_epoch
                if command.epoch > self._restored_epoch:
                    self._data.announced_commits.add((command.attempt, command.epoch))
                if command.generation == self._assignment.generation:
                    kept = {*self._list_owned("count"), *self._shifted_epochs}
                    self._state = {key_group: each for key_group, each in self._state.items() if key_group in kept}
                self._committed_epoch = command.epoch
            case protocol.Prefetch():
                if command.change:
                    self._next_assignment = command.change.apply_to(self._assignment)
                    self.addresses = self.addresses | dict(command.addresses)
                    self._verify_prefetch(command.kept_loans)
                self._load_segments(self._prefetched, command.segments)
                if command.peer_copy:
                    self._copy_from_peers(command)
                self._emit(protocol.Prefetched(self.attempt, command.generation, command.epoch, 3 << 20))
            case protocol.CancelPrefetch():
                self._next_assignment, self._prefetched = None, defaultdict(list)
            case protocol.Preload():
                self.preloads.append(command)
            case protocol.SetVariables():
                self.variables = command.variables

    def make_progress(self):
        if self._assignment is None:
            return
        while self._epochs and self._process_epoch(*self._epochs[0]):
            self._epochs.popleft()
        if self._slot.node_id in self._data.nodes_without_sink:
            return
        while self._parts and self._parts[0].info.epoch <= self._publish_epoch:
            self._publish_part(self._parts.popleft())

    def _start_decided_epochs(self):
        placement = self._assignment.placement
        routed = {"events", "count"} if self._slot in placement.get("events", ()) else {"count"}
        for start in list(self._deferred.values()):
            if not routed.isdisjoint(start.deferred_groups):
                generations = {each.generation for each in self._deferred.values()}
                assert generations == {self._assignment.generation}, "a switch precedes a decision"
                return
            del self._deferred[start.epoch]
            shift = {group: moves for group, moves in start.shift.items() if group in routed}
            self._start_epoch(msgspec.structs.replace(start, shift=shift))

    def _has_new_input(self):
        self._data.poll_count += 1
        epoch = max(epoch for (attempt, epoch), cuts in self._data.cuts.items() if attempt == self.attempt and cuts)
        read_count = sum(offset for _, offset in self._data.cuts[self.attempt, epoch].values())
        return read_count < sum(self._data.end_offsets) or len(self._partitions) < len(self._data.end_offsets)

    def _list_owned(self, group):
        return np.flatnonzero(self._assignment.get_owned_mask(group, self._slot)).tolist()

    def _list_held(self, group):
        index = index_workers(self._assignment.placement[group]).get(self._slot, -1)
        return np.flatnonzero(self._holders[group] == index).tolist()

    def _reset_holders(self):
        self._holders = {group: get_owning_workers(self._assignment, group) for group in self._assignment.placement}

    def _apply_shift(self, shift):
        for group, moves in shift.items():
            self._holders[group] = moves.apply_to(self._holders[group])

    def _verify_prefetch(self, kept_loans):
        added = self._next_assignment.get_owned_mask("count", self._slot)
        self._kept = set(np.frombuffer(kept_loans["count"].key_groups, "<u2").tolist()) if kept_loans else set()
        self._has_peer_copy = False
        for key_group in set(np.flatnonzero(added).tolist()) - set(self._list_owned("count")):
            if key_group in self._kept:
                assert key_group in self._shifted_epochs, "a key group is neither prefetched nor borrowed"
                continue
            is_settled = self._shifted_epochs.get(key_group, 0) <= self._committed_epoch
            assert is_settled and key_group not in self._list_held("count"), "a prefetch replaces a loan"

    def _shift_key_groups(self, start):
        """Return the key groups of count that this worker sends and receives."""
        holders, held = dict(self._holders), set(self._list_held("count"))
        assert not start.shift or self._started_checkpoint_epoch == start.epoch - 1, "a shift follows no checkpoint"
        self._apply_shift(start.shift)
        for group in start.shift:
            owners = get_owning_workers(self._assignment, group)
            is_direct = (holders[group] == owners) | (self._holders[group] == owners)
            assert (is_direct | (holders[group] == self._holders[group])).all(), "a key group moves between borrowers"
        now_held = set(self._list_held("count"))
        self._shifted_epochs |= dict.fromkeys(held ^ now_held, start.epoch)
        if self._next_assignment:
            added = set(np.flatnonzero(self._next_assignment.get_owned_mask("count", self._slot)).tolist())
            borrowed = now_held - held - set(self._list_owned("count"))
            assert not added & borrowed - self._kept, "a loan replaces a prefetch"
            assert not self._kept & borrowed - added, "a third worker borrows a kept loan"
        if self._committed_epoch < self._switch_epoch:
            assert not self._previously_owned & now_held - set(self._list_owned("count")), "a loan replaces old rows"
        return held - now_held, now_held - held

    def _load_segments(self, state, segments):
        for segment in segments:
            for key_group, changes in self._data.segments[segment.location.path].items():
                state[key_group] = [item for item in state[key_group] if item[0] <= segment.info.since_epoch] + changes

    def _verify_moving_loans(self, start):
        owners, holders = get_owning_workers(self._assignment, "count"), self._holders["count"]
        next_owners = map_owning_workers(self._next_assignment, "count", self._assignment)
        senders = start.moving_loans["count"].apply_to(owners) if "count" in start.moving_loans else owners
        assert (senders == holders)[owners != next_owners].all(), "a sender does not hold its key group"
        assert (holders == next_owners)[list(self._kept)].all(), "a key group is neither prefetched nor borrowed"
        shifted = start.shift["count"].key_groups if "count" in start.shift else b""
        assert self._kept.isdisjoint(np.frombuffer(shifted, "<u2").tolist()), "a kept loan moves at the switch"
        is_direct = (senders != owners) & (senders != next_owners)
        assert not (self._has_peer_copy and is_direct.any()), "a borrower hands over after a copy from its lender"

    def _copy_from_peers(self, command):
        self._has_peer_copy = True
        for key_group in np.flatnonzero(self._next_assignment.get_owned_mask("count", self._slot)).tolist():
            peers = [self._data.workers[self.attempt, slot] for slot in self._assignment.placement["count"]]
            changes = max([peer._state.get(key_group, []) for peer in peers], key=len)
            epochs = range(command.peer_copy.since_epoch + 1, command.epoch + 1)
            self._prefetched[key_group] += [item for item in changes if item[0] in epochs]

    def _handle_deploy(self, command):
        if self.deploy and command.attempt <= self.attempt:
            return
        if (deploy := self.bases.expand_deploy(command)) is None:
            self._emit(protocol.DeployRequest(command.attempt))
            return
        self.deploy, self.addresses = command, dict(deploy.addresses)
        self.bases.add_generation(deploy.attempt, deploy.assignment, self.addresses)
        self._deploy(deploy)
        early_commands, self._early_commands = self._early_commands, []
        for early_command in early_commands:
            if early_command.attempt == self.attempt:
                self.handle_command(early_command)

    def _deploy(self, deploy):
        owned, held = (set(each("count") if self._assignment else ()) for each in (self._list_owned, self._list_held))
        local, lent, borrowed = owned - self._shifted_epochs.keys() if owned else (), owned - held, held - owned
        self.attempt, self._assignment, self.variables = deploy.attempt, deploy.assignment, deploy.variables
        self._data.workers[self.attempt, self._slot] = self
        state = defaultdict(list)
        self._load_segments(state, deploy.segments)
        self._reset_holders()
        self._apply_shift(deploy.continued_loans)
        owned, held = set(self._list_owned("count")), set(self._list_held("count"))
        assert owned - held <= lent and held - owned <= borrowed, "a continued loan does not exist"
        assert all(self._shifted_epochs[each] <= deploy.epoch for each in owned ^ held), "a continued loan has moved"
        for key_group in self._state.keys() & {*local, *(owned ^ held)}:
            state[key_group] = [item for item in self._state[key_group] if item[0] <= deploy.epoch]
        self._state = {key_group: state[key_group] for key_group in owned | held}
        self._partitions = list(deploy.partitions.get("events", []))
        self._offsets = defaultdict(int, deploy.offsets.get("events", {}))
        self._restored_epoch = self._checkpoint_epoch = deploy.epoch
        self._next_assignment, self._prefetched = None, defaultdict(list)
        self._shifted_epochs = dict.fromkeys(owned ^ held, deploy.epoch)
        self._committed_epoch, self._started_checkpoint_epoch, self._switch_epoch = deploy.epoch, None, 0
        self._epochs, self._deferred, self._output = deque(), {}, []
        self._parts, self._publish_epoch = deque(deploy.unpublished), 0

    def _start_epoch(self, start):
        previous, prefetched = None, None
        is_joining = self._slot not in self._assignment.get_slots()
        transfers = (set(), set()) if is_joining else self._shift_key_groups(start)
        self._started_checkpoint_epoch = start.epoch if start.is_checkpoint else None
        if start.generation == self._assignment.generation and start.new_partitions:
            has_shift = any("events" in each.shift for each in [start, *(queued[0] for queued in self._epochs)])
            assert not has_shift, "a partition is added before its series has arrived"
        if start.generation != self._assignment.generation:
            if not is_joining:
                self._verify_moving_loans(start)
            self._previously_owned, self._switch_epoch = set(self._list_owned("count")), start.epoch
            previous, prefetched = (self._list_held("count"), self._previously_owned), self._prefetched
            self._assignment, self._prefetched = self._next_assignment, defaultdict(list)
            assert self._assignment and start.generation == self._assignment.generation
            self.bases.add_generation(self.attempt, self._assignment, self.addresses)
            self._next_assignment = None
            self._reset_holders()
            self._apply_shift(start.continued_loans)
        self._partitions = list(dict.fromkeys(self._partitions + start.new_partitions.get("events", [])))
        self._subtask_slots[start.generation] = self._assignment.list_subtask_slots()
        self._placements[start.generation] = self._assignment.placement
        is_member = self._slot in self._assignment.get_slots()
        owned = (self._list_held("events"), self._list_held("count"), self._list_owned("count")) if is_member else None
        self._epochs.append((start, self._partitions, owned, previous, prefetched, transfers))

    def _process_epoch(self, start, partitions, owned, previous, prefetched, transfers):
        """Return False if input is missing. Repeating the steps before that point changes nothing."""
        data, key = self._data, (self.attempt, start.epoch)
        sent, received = transfers
        while sent:
            key_group = sent.pop()
            data.transfers[*key, key_group] = list(self._state[key_group])
        if any((*key, key_group) not in data.transfers for key_group in received):
            return False
        while received:
            key_group = received.pop()
            self._state[key_group] = data.transfers.pop((*key, key_group))
        for key_group in previous[0] if previous else ():
            changes = [item for item in self._state[key_group] if item[0] > start.handover_since_epoch]
            data.handovers[*key, key_group] = changes
        if owned is None:
            return True
        indexes = [index for index in owned[0] if index < len(partitions)]
        if not all(
            self._cut_partition(start, index, int(partitions[index]), previous is not None) for index in indexes
        ):
            return False
        added = (
            []
            if previous is None
            else [key_group for key_group in owned[2] if key_group not in {*previous[0], *previous[1]}]
        )
        if len(data.cuts[key]) < len(partitions) or any((*key, each) not in data.handovers for each in added):
            return False
        for key_group in added:
            self._state[key_group] = prefetched[key_group] + data.handovers[*key, key_group]
            self._checkpoint_epoch = start.epoch - 1
        for index in range(len(partitions)):
            for event in data.cuts[key][index][0]:
                if (key_group := get_key_group(event)) in owned[1]:
                    self._state[key_group].append((start.epoch, event))
                    self._output.append((key_group, event, len(self._state[key_group])))
        if start.is_checkpoint and self._slot in self._placements[start.generation]["count"] and not owned[2]:
            uncopied_count = sum(0 <= start.epoch - self._shifted_epochs.get(each, -9) < 3 for each in owned[1])
            remaining_bytes = uncopied_count * (MAX_REMAINING_BYTES + 1)
            self._emit(protocol.LoanDownloads(self.attempt, start.epoch, {"count": remaining_bytes}))
        done = self._build_report(start, partitions, {index: data.cuts[key][index] for index in indexes}, owned[1])
        self._emit(protocol.Failed(self.attempt, data.error, is_persistent=True) if data.error else done)
        return True

    def _cut_partition(self, start, index, partition, is_switch):
        cuts, previous_cuts = self._data.cuts[self.attempt, start.epoch], self._data.cuts[self.attempt, start.epoch - 1]
        is_added = not is_switch and str(partition) in start.new_partitions.get("events", ())
        if start.epoch == self._restored_epoch + 1 or is_added:
            offset = self._offsets[index]
        elif index in previous_cuts:
            offset = previous_cuts[index][1]
        else:
            return False
        end = min(self._data.end_offsets[partition], offset + start.record_limits["events"])
        cuts.setdefault(index, ([(partition, each) for each in range(offset, end)], end))
        return True

    def _build_report(self, start, partitions, cuts, key_groups):
        done = protocol.EpochDone(self.attempt, start.epoch, work_s=0.15)
        done.offsets = {"events": {index: end for index, (events, end) in cuts.items() if events}}
        done.origins = {"events": protocol.OriginReport(done.work_s, 100 * any(done.offsets["events"]))}
        names = [str(partition) for partition in range(len(self._data.end_offsets))]
        done.discovered_partitions = {"events": [name for name in names if name not in partitions]}
        if (start.reports_loads or start.is_checkpoint) and self._data.key_group_bytes is not None:
            indexes = np.array(key_groups, "<u2")
            arrays = indexes, np.ones(len(indexes) * start.reports_loads, "<f4"), self._data.key_group_bytes[indexes]
            done.loads = {"count": protocol.KeyGroupLoad(*(array.tobytes() for array in arrays))}
        if self._data.get_work_s:
            done.work_samples = b"".join(self._build_samples(start, len(cuts), len(key_groups)))
        if not start.is_checkpoint:
            return done
        since_epoch = 0 if start.allow_new_bases and start.epoch % 4 == 0 else self._checkpoint_epoch
        self._checkpoint_epoch = start.epoch
        if self._output:
            path = f"state/{len(self._data.segments)}"
            self._data.segments[path] = {
                key_group: [item for item in self._state[key_group] if item[0] > since_epoch]
                for key_group in key_groups
            }
            info = SegmentInfo("count", since_epoch, start.epoch, np.array(key_groups, "<u2").tobytes())
            # Some rescales then prefetch from the store, and others hand over all of their state.
            length = 1 if start.epoch % 3 == 0 else 1 << 25
            done.segments = [SegmentRef(info, ObjectRange(path, 0, length))]
            part_index = self._subtask_slots[start.generation].index(self._slot)
            output_info = OutputInfo("publish", start.epoch, part_index, len(self._output), 0)
            done.outputs = [OutputRef(output_info, msgspec.msgpack.encode(self._output))]
            self._parts += done.outputs
            self._output = []
        return done

    def _build_samples(self, start, partition_count, key_group_count):
        placement, work_s = self._placements[start.generation], self._data.get_work_s(self._slot, start.epoch)
        for group_index, (group, slots) in enumerate(placement.items()):
            if self._slot in slots:
                count = partition_count if group == "events" else key_group_count
                identity = start.generation, group_index, index_workers(slots)[self._slot], start.epoch
                yield encode_sample(
                    WorkSample(*identity, count * work_s, count, 0, 0, 0, 0, 0, count * self._data.read_bytes)
                )

    def _publish_part(self, part):
        data, epoch = self._data, part.info.epoch
        records = [record for record in decode_output(part) if data.cursors[record[0]] < epoch]
        for record in records:
            data.published[record[0]].append(record)
            data.cursors[record[0]] = epoch
        data.published_parts.append(part.info)
        self._emit(protocol.PartPublished(self.attempt, part.info.sink, SinkReceipt(epoch, (part.info.part_index,))))
        if not self._parts or self._parts[0].info.epoch != epoch:
            self._emit(protocol.Published(self.attempt, epoch))
