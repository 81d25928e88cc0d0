"""The configuration of the controller, coordinator and agent processes."""

import msgspec

from streamscale.transport.addresses import LOOPBACK_HOST

DEFAULT_API_PORT = 7340
DEFAULT_HANG_TIMEOUT_S = 60.0


class ClusterAccess(msgspec.Struct, frozen=True, kw_only=True):
    """How one process reaches the rest of its cluster, and how the others reach it."""

    metadata_url: str  # sqlite:///absolute/path or etcd://host:port,host:port[/prefix]
    store_url: str  # a directory or s3://bucket[/prefix]; S3 settings come from the AWS_* environment variables
    credentials_directory: str
    bind_host: str = LOOPBACK_HOST
    advertise_host: str = LOOPBACK_HOST
    zone: str = ""  # processes with the same one can fail together; empty if it is unknown


class NodeSize(msgspec.Struct, frozen=True, kw_only=True):
    slot_count: int = 2
    memory_mb: int = 4096
    disk_mb: int = 8192


class LocalProviderConfig(msgspec.Struct, frozen=True, kw_only=True, tag="local"):
    """Nodes are agent processes on the controller's machine."""

    cluster_directory: str


class PoolProviderConfig(msgspec.Struct, frozen=True, kw_only=True, tag="pool"):
    """Nodes are taken from, and returned to, a pool of agents that are already running."""

    startup_delay_s: float = 0.0  # an idle agent becomes a node this long after its request


class CommandProviderConfig(msgspec.Struct, frozen=True, kw_only=True, tag="command"):
    """Shell commands start and stop machines. They get the node's ID as $STREAMSCALE_NODE_ID."""

    start_command: str
    stop_command: str
    command_timeout_s: float = 600.0


class KubernetesProviderConfig(msgspec.Struct, frozen=True, kw_only=True, tag="kubernetes"):
    """Each node is an agent pod, created from a PodTemplate in the controller's namespace."""

    pod_template: str


ProviderConfig = LocalProviderConfig | PoolProviderConfig | CommandProviderConfig | KubernetesProviderConfig


class ControllerConfig(msgspec.Struct, frozen=True, kw_only=True, tag="controller"):
    access: ClusterAccess
    controller_id: str
    port: int = DEFAULT_API_PORT  # 0 picks a free port
    provider: ProviderConfig = PoolProviderConfig()
    node_size: NodeSize = NodeSize()
    node_zones: tuple[str, ...] = ()  # over which requests are spread; without any, the provider chooses
    max_nodes: int = 8
    min_nodes: int = 0
    min_spare_slots: int = 0
    time_scale: float = 1.0  # curve seconds per wall-clock second
    node_startup_s: float = 60.0  # wall-clock; the expected time from a request until the node is usable
    min_billing_s: float = 0.0  # wall-clock
    holds_cluster_version: bool = False  # the previous release can then still be put back


class CoordinatorConfig(msgspec.Struct, frozen=True, kw_only=True, tag="coordinator"):
    access: ClusterAccess
    coordinator_id: str
    port: int = 0


class AgentConfig(msgspec.Struct, frozen=True, kw_only=True, tag="agent"):
    access: ClusterAccess
    node_id: str
    data_directory: str
    size: NodeSize = NodeSize()
    hang_timeout_s: float = DEFAULT_HANG_TIMEOUT_S  # a worker that sends nothing for this long is killed
    port: int = 0
    worker_ports: tuple[int, int] | None = None  # the first and the last; None selects free ports
    drain_timeout_s: float = 0.0  # after SIGTERM, the longest wait for the node's subtasks to move


RoleConfig = ControllerConfig | CoordinatorConfig | AgentConfig
