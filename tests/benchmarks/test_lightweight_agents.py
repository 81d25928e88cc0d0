import msgspec
import pytest
from msgspec.structs import replace

from benchmarks.lightweight_agents import FLEETS, GRAPH, StubWorker
from streamscale.graph.assignment import Assignment, Slot
from streamscale.graph.assignment_change import describe_change
from streamscale.protocol import worker as protocol


@pytest.mark.parametrize("has_base", [True, False])
def test_stub_worker_runs_the_epochs_of_a_delta_deploy(has_base):
    events = []
    worker = StubWorker(FLEETS["medium"], events.append)
    worker.slot = Slot("node", 0)
    owners = dict.fromkeys(GRAPH.groups, bytes(2 * GRAPH.key_group_count))
    assignment = Assignment(1, dict.fromkeys(GRAPH.groups, (worker.slot,)), owners)
    full = protocol.Deploy(2, assignment, [(worker.slot, worker.address)], 0, {}, {}, [], [], {})
    delta = protocol.DeployDelta(1, 1, describe_change(assignment, assignment))
    commands = [
        replace(full, assignment=Assignment(1, {}, {}), delta=delta),
        protocol.StartEpoch(2, 1, 1, False, {}, {}),
    ]
    for command in [replace(full, attempt=1), *commands] if has_base else [*commands, full]:
        worker.send_frame(msgspec.msgpack.encode(command))
    assert events[:-1] == ([] if has_base else [protocol.DeployRequest(2)])
    assert (type(events[-1]), events[-1].attempt) == (protocol.EpochDone, 2)
