"""The stored form of what a job's autoscaler has learned."""

import statistics
from typing import Any

import msgspec

from streamscale.autoscaler.daily_pattern import BINS_PER_DAY
from streamscale.autoscaler.damp import Damping
from streamscale.autoscaler.estimate import Estimate
from streamscale.autoscaler.risk import Risk
from streamscale.autoscaler.timing import Timing
from streamscale.errors import InvalidInputError

FORMAT_VERSION = 3


class _Header(msgspec.Struct, frozen=True):
    version: int = FORMAT_VERSION


class SavedState(_Header, frozen=True):
    estimate: Estimate = Estimate()
    damping: Damping = Damping()
    risk: Risk = Risk()
    job_version: int | None = None  # of the code that estimate describes


def decode_state(data: bytes) -> SavedState:
    try:
        version = msgspec.json.decode(data, type=_Header).version
        if version == FORMAT_VERSION:
            return msgspec.json.decode(data, type=SavedState)
        if not 1 <= version < FORMAT_VERSION:
            raise InvalidInputError(f"the saved autoscaler state has version {version}; expected 1 to {FORMAT_VERSION}")
        state = msgspec.json.decode(data)
        for migrate_state in (_migrate_version_1, _migrate_version_2)[version - 1 :]:
            state = migrate_state(state)
        return msgspec.convert(state, SavedState)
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


def _migrate_version_2(state: dict[str, Any]) -> dict[str, Any]:
    """Its holds had no price. That of a recurring spike lasts one reversal window, in which the spike can renew it."""
    timing, sources = Timing(), {}
    for name, source in state["estimate"]["sources"].items():
        peaks, rate = source["pattern"]["peaks"], source["trend"].get("rate", 0.0)
        mean_rate, spikes = statistics.fmean(peaks or [rate]), []
        if (peak_rate := source.get("returning_rate", 0.0)) > rate:
            time_s = source["bursts"]["last_time_s"]
            spikes.append([peak_rate, time_s, time_s, peak_rate - rate, time_s + timing.reversal_window_s])
        sources[name] = {
            "mean_rate": [mean_rate, len(peaks) * timing.day_s / BINS_PER_DAY],
            "normal_rate": [rate, timing.trend_s],
            "forecast_rate": rate,
            "spikes": {"incidents": spikes},
        }
    return state | {"risk": {"sources": sources, "freshness": state.get("risk", {})}}
