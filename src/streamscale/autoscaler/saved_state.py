"""The stored form of what a job's autoscaler has learned."""

from typing import Any

import msgspec

from streamscale.autoscaler.damp import Damping
from streamscale.autoscaler.estimate import Estimate
from streamscale.autoscaler.risk import Risk
from streamscale.errors import InvalidInputError

FORMAT_VERSION = 2


class _Header(msgspec.Struct, frozen=True):
    version: int = FORMAT_VERSION


class SavedState(_Header, frozen=True):
    estimate: Estimate = Estimate()
    damping: Damping = Damping()
    risk: Risk = Risk()


def decode_state(data: bytes) -> SavedState:
    try:
        version = msgspec.json.decode(data, type=_Header).version
        if version == 1:
            return msgspec.convert(_migrate_version_1(msgspec.json.decode(data)), SavedState)
        if version != FORMAT_VERSION:
            raise InvalidInputError(f"the saved autoscaler state has version {version}; expected {FORMAT_VERSION}")
        return msgspec.json.decode(data, type=SavedState)
    except (msgspec.DecodeError, KeyError, TypeError) as error:
        raise InvalidInputError(f"the saved autoscaler state is invalid: {error}") from error


def _migrate_version_1(state: dict[str, Any]) -> dict[str, Any]:
    """Keep the costs, the daily pattern and the limits. Trends and the firings of windows are measured again."""
    models, sources, groups = state["models"], {}, {}
    for name, source in models["sources"].items():
        forecast = source["forecast"]
        sources[name] = {"trend": forecast, "pattern": forecast["pattern"]}
    for operator in models["operators"].values():
        operator["output_ratio"] = operator["output_rate"] / operator["input_rate"] if operator["input_rate"] else 0.0
    for name, scaling in models["scaling"].items():
        limit = models["limits"][name]["limit"]
        groups[name] = {
            "parallelism": scaling["parallelism"],
            "contention": {"exponent": scaling["cost_exponent"]},
            "skew": {"residual": models["skew"][name]["residual_skew"]},
            "detector": {"limit": limit and limit | {"probe_parallelism": 2 * limit["parallelism"]}},
        }
    estimate = models | {"sources": sources, "groups": groups}
    return {"estimate": estimate, "damping": state["damping"]}
