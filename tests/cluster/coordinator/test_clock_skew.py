"""Freshness when the clocks of a node and of coordinators differ."""

from unittest import mock

import msgspec
import pytest

from streamscale.checkpoint.shard_state import ShardState
from streamscale.cluster.coordinator.core import CoordinatorCore
from streamscale.cluster.coordinator.service.connections import InboundConnections
from streamscale.cluster.node_protocol import AgentHello, NodeReport, RelayedEvent
from streamscale.protocol.worker import EpochDone
from tests.cluster.controller.test_tracked_job import RECORD


@pytest.mark.parametrize("offset_s", [60, 0, -60])
def test_arrival_times_are_converted_to_the_coordinators_clock(offset_s):
    core, connection, get_time_s = mock.Mock(), mock.Mock(), mock.Mock(return_value=1000.0)
    with mock.patch("streamscale.cluster.coordinator.service.connections._hello_decoder") as decoder:
        decoder.decode.return_value = AgentHello("node", mock.Mock())
        InboundConnections(core, get_time_s, lambda: None).handle_hello(connection, bytearray())
    connection.on_frame(connection, msgspec.msgpack.encode(NodeReport(time_s=1000 + offset_s)))
    get_time_s.return_value = 1005.0  # The next report is delayed by 4 s.
    events = [RelayedEvent("job", 0, EpochDone(1, 1, unread_since_s=each)) for each in (975 + offset_s, 0, None)]
    connection.on_frame(connection, msgspec.msgpack.encode(NodeReport(events, time_s=1001 + offset_s)))
    assert [each.event.unread_since_s for each in core.handle_report.call_args.args[1].events] == [975, 0, None]


def test_lag_survives_a_takeover_from_a_coordinator_whose_clock_is_ahead():
    state, core = ShardState(), CoordinatorCore(1000)
    job = state.get_job(RECORD.name)
    job.checkpoint_time_s, job.covered_until_s = 1060, 1035
    core.update_record(RECORD, 1, 1000)
    core.add_shard(RECORD.shard, state, 1000)
    assert core.build_summaries([RECORD.name], 1001)[0].freshness_s == 26
