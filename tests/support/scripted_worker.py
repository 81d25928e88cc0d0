"""A worker for agent tests. Its program's source code names what it does at each StartEpoch."""

import asyncio
import os
import time

import msgspec

from streamscale.autoscaler.metrics import OperatorMetrics
from streamscale.checkpoint.references import OutputInfo, SegmentInfo
from streamscale.engine.worker.config import WorkerHello
from streamscale.protocol.worker import Deploy, EpochDone, Failed, MetricsReport, WorkerCommand
from streamscale.transport.endpoints import adopt_socket


def exhaust_memory():
    chunks = []
    for _ in range(40):
        chunks.append(b"x" * (8 << 20))
        time.sleep(0.02)
    hang_forever()


def hang_forever():
    time.sleep(3600)


def run_worker(config, agent_socket):
    """The address in its hello is its PID."""
    actions = {"checkpoint": lambda: None, "hang": hang_forever, "leak": exhaust_memory, "exit": lambda: os._exit(3)}

    def handle_frame(connection, frame):
        command = msgspec.msgpack.decode(frame, type=WorkerCommand)
        if isinstance(command, Deploy):
            event = MetricsReport(command.attempt, 1, {"map": OperatorMetrics(subtask_count=1, records_in=10)})
        elif config.program.source_code == "fail":
            event = Failed(command.attempt - 1, "a late report of the previous attempt", is_persistent=True)
        else:
            actions[config.program.source_code]()
            content = f"{config.job_name}/{config.slot.index}".encode()
            event = EpochDone(
                command.attempt,
                command.epoch,
                pending_segments=[(SegmentInfo("map", 0, command.epoch, b""), content)],
                pending_outputs=[(OutputInfo("sink", command.epoch, 0, 1, 0), content.upper())],
            )
        connection.send([msgspec.msgpack.encode(event)])

    async def serve_commands():
        connection = await adopt_socket(agent_socket, handle_frame, lambda _: os._exit(0))
        connection.send([msgspec.msgpack.encode(WorkerHello(str(os.getpid())))])
        await asyncio.Future()

    asyncio.run(serve_commands())
