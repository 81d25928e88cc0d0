"""Replies that a real control plane, as in tests/kubernetes, gives only in races."""

from unittest import mock

import httpx2
import pytest
from lightkube import ApiError
from lightkube.resources.core_v1 import Pod, PodTemplate

from streamscale.cluster.providers import kubernetes
from streamscale.cluster.providers.base import ProviderError, ZoneChoice


def create_client(*conflict_reasons):
    request = httpx2.Request("POST", "http://127.0.0.1/pods")
    statuses = [{"code": 409, "reason": reason, "message": "resourcequotas"} for reason in conflict_reasons]
    errors = [ApiError(request=request, response=httpx2.Response(409, json=status)) for status in statuses]
    template = PodTemplate.from_dict({"metadata": {"uid": "1"}, "template": {"spec": {"containers": []}}})
    return mock.AsyncMock(**{"get.return_value": template, "create.side_effect": [*errors, None]})


@pytest.mark.parametrize(("reason", "expected_request_count"), [("AlreadyExists", 1), ("Conflict", 2)])
async def test_only_an_existing_pod_counts_as_created(reason, expected_request_count):
    client = create_client(reason)
    await kubernetes.KubernetesProvider(client, "agent").start_node("a", ZoneChoice())
    assert client.create.call_count == expected_request_count


async def test_persistent_quota_conflict_fails_the_request(monkeypatch):
    monkeypatch.setattr(kubernetes, "MAX_CONFLICT_COUNT", 1)
    with pytest.raises(ProviderError, match="resourcequotas"):
        await kubernetes.KubernetesProvider(create_client("Conflict", "Conflict"), "agent").start_node(
            "a", ZoneChoice()
        )


async def test_terminating_pod_is_not_adopted():
    pods = [
        Pod.from_dict({"metadata": {"labels": {kubernetes.NODE_ID_LABEL: node_id}, **fields}})
        for node_id, fields in {"running": {}, "terminating": {"deletionTimestamp": "2026-01-01T00:00:00Z"}}.items()
    ]
    client = mock.MagicMock()
    client.list().__aiter__.return_value = pods
    provider = kubernetes.KubernetesProvider(client, "agent")
    await provider._follow_pods()
    assert provider.list_node_ids() == {"running"}
    assert provider.is_node_stopped("terminating") and not provider.is_node_stopped("running")
