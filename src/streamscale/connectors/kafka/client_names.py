"""The name under which brokers know a job, for their quotas, logs and lag monitors."""

from collections.abc import Mapping
from typing import Any


def build_client_name(job_name: str) -> str:
    return f"streamscale-{job_name}".removesuffix("-")


def add_client_id(config: Mapping[str, Any], job_name: str) -> dict[str, Any]:
    return {"client.id": build_client_name(job_name), **config}
