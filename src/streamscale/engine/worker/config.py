"""What an agent gives to a worker that it starts, and the worker's first message."""

from functools import cache

import msgspec

from streamscale.graph.assignment import Slot
from streamscale.graph.outline import GraphOutline
from streamscale.protocol.worker import JobProgram
from streamscale.storage.factory import open_store
from streamscale.transport.credentials import Credentials

# The fork server calls it first, since an S3 client takes 18 ms to create. It has no thread or socket until it is used.
open_worker_store = cache(open_store)


class WorkerConfig(msgspec.Struct, frozen=True):
    job_name: str
    slot: Slot
    program: JobProgram
    store_url: str
    credentials: Credentials
    bind_host: str
    advertise_host: str
    # Private to this worker. The agent removes it when the worker exits.
    state_directory: str
    # The directory that holds the state_directory of every worker of the node, and its capacity: see DiskQuota.
    node_directory: str
    node_disk_bytes: int
    # A file that all workers of the node share, and the node's slot count: see SlotBudget.
    budget_path: str
    node_slot_count: int
    slot_memory_bytes: int
    ports: tuple[int, int] | None = None  # the first and the last that it may listen on
    outline: GraphOutline | None = None  # of the submitted graph
    package_directory: str = ""  # of the job's requirements


class WorkerHello(msgspec.Struct, frozen=True):
    """The first frame on the agent's socket. WorkerEvents follow; the agent sends WorkerCommands (msgpack)."""

    address: str
