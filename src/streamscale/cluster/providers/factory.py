"""Creates the node provider that a controller's configuration names."""

from streamscale.cluster.config import (
    CommandProviderConfig,
    ControllerConfig,
    KubernetesProviderConfig,
    LocalProviderConfig,
)
from streamscale.cluster.providers.base import NodeProvider
from streamscale.cluster.providers.command import CommandProvider
from streamscale.cluster.providers.local import LocalProvider
from streamscale.cluster.providers.pool import PoolProvider


def create_provider(config: ControllerConfig) -> NodeProvider:
    if isinstance(config.provider, LocalProviderConfig):
        return LocalProvider(config.provider, config.access, config.node_size)
    if isinstance(config.provider, CommandProviderConfig):
        return CommandProvider(config.provider)
    if isinstance(config.provider, KubernetesProviderConfig):
        from streamscale.cluster.providers.kubernetes import KubernetesProvider, create_kubernetes_client

        return KubernetesProvider(create_kubernetes_client(), config.provider.pod_template)
    return PoolProvider()
