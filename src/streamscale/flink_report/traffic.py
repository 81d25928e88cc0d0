"""The past traffic of a Flink job's sources, from Prometheus or from a file."""

import re
import time
from collections.abc import Callable
from contextlib import suppress
from dataclasses import dataclass, replace
from pathlib import Path
from string import Template
from typing import NamedTuple, TypeVar

import msgspec
import numpy as np

from streamscale.autoscaler.settings import DAY_S
from streamscale.errors import InvalidInputError
from streamscale.flink.report import JobReport
from streamscale.flink.rest import FlinkClient, FlinkRequestError
from streamscale.flink_report.deployments import DEPLOYMENT_LABELS, select_deployment
from streamscale.scenario.curve import Curve
from streamscale.scenario.curve_file import (
    build_prometheus_curve,
    parse_prometheus_curve,
    parse_prometheus_series,
    read_curve,
)

Result = TypeVar("Result")

DEFAULT_QUERY = (
    f"sum by (job_id, {', '.join(DEPLOYMENT_LABELS)}) (rate(flink_taskmanager_job_task_operator_numRecordsOut"
    '{job_name="$job_name",task_id="$vertex_id",operator_name=~"Source.*"}[$step]))'
)
# Prometheus refuses a range query of more than 11,000 points.
MAX_POINT_COUNT = 10_000
# Of history_s. A job with less history than the first is skipped, and one with less than the second gets a warning.
_MIN_HISTORY_FRACTION = 0.01
_COMPLETE_HISTORY_FRACTION = 0.9
# An idle source whose peak is below this fraction of the others', such as a stream of rules, is left out of the replay.
_NEGLIGIBLE_RATE_FRACTION = 0.001


class Traffic(NamedTuple):
    curves: dict[str, Curve]  # by source
    warnings: list[str]
    is_complete: bool = True  # it covers the requested span, or a day of it


class _PrometheusError(msgspec.Struct):
    error: str


@dataclass(frozen=True)
class PrometheusTraffic:
    client: FlinkClient
    query: str
    history_s: float
    step_s: float

    async def load_traffic(self, report: JobReport) -> Traffic:
        warnings: list[str] = []
        rates = _get_source_rates(report)
        curves = {source: await self._load_curve(report, source, rate, warnings) for source, rate in rates.items()}
        await self._validate_idle_sources(report, curves)
        span_s = min(map(self._measure_coverage_s, curves.values()))
        shortfall = (
            f"Prometheus has only {format_span(span_s)} of the requested {format_span(self.history_s)} of history"
        )
        if span_s < _MIN_HISTORY_FRACTION * self.history_s:
            raise InvalidInputError(f"{shortfall}; lower --history-s to replay it")
        if span_s < _COMPLETE_HISTORY_FRACTION * self.history_s:
            warnings.append(shortfall)
        return Traffic(curves, list(dict.fromkeys(warnings)), is_complete_history(span_s, self.history_s))

    @property
    def _query_step_s(self) -> float:
        return max(self.step_s, self.history_s / MAX_POINT_COUNT)

    def _measure_coverage_s(self, curve: Curve) -> float:
        """Return the curve's period without the gaps in which Prometheus has no sample."""
        return curve.period_s - float(np.maximum(np.diff(curve.times_s) - self._query_step_s, 0).sum())

    async def _validate_idle_sources(self, report: JobReport, curves: dict[str, Curve]) -> None:
        """Refuse a job with past traffic whose costs were not measured. curves has those of the measured sources."""
        assert report.detail

        def parse_peak_rate(response: bytes) -> float:
            all_series = parse_prometheus_series(response)
            samples = select_deployment(all_series, report.job_id, 0.0, self._query_step_s)[0] if all_series else []
            return max([0.0, *(float(value) for _, value in samples)])

        max_rate = _NEGLIGIBLE_RATE_FRACTION * sum(curve.peak_value for curve in curves.values())
        for source in report.detail.graph.sources:
            if source not in curves and (rate := await self._query_source(report, source, parse_peak_rate)) > max_rate:
                raise InvalidInputError(
                    f"source {source} read no record while it was observed, so the costs of its past traffic of up to "
                    f"{rate:g} events/s are unknown; repeat the report while it has traffic"
                )

    async def _load_curve(self, report: JobReport, source: str, rate: float, warnings: list[str]) -> Curve:
        def parse_curve(response: bytes) -> Curve:
            if self.query != DEFAULT_QUERY:
                return parse_prometheus_curve(response)
            all_series = parse_prometheus_series(response)
            samples, warning = select_deployment(all_series, report.job_id, rate, self._query_step_s)
            warnings.extend([warning] if warning else [])
            return build_prometheus_curve(samples)

        return await self._query_source(report, source, parse_curve)

    async def _query_source(self, report: JobReport, source: str, parse_response: Callable[[bytes], Result]) -> Result:
        step, end_s = f"{round(1000 * self._query_step_s)}ms", time.time()
        # Flink's Prometheus reporter replaces the same characters in label values.
        job_name = re.sub(r"[^a-zA-Z0-9:_]", "_", report.job_name)
        vertex_id = re.sub(r"\W", "_", report.vertex_ids[source])
        query = Template(self.query).safe_substitute(job_name=job_name, vertex_id=vertex_id, step=step)
        parameters = {"query": query, "start": f"{end_s - self.history_s:.3f}", "end": f"{end_s:.3f}", "step": step}
        try:
            return parse_response(bytes(await self.client.get("/api/v1/query_range", msgspec.Raw, **parameters)))
        except (FlinkRequestError, ValueError, msgspec.DecodeError) as error:
            raise InvalidInputError(f"Prometheus query {query}: {_describe_error(error)}") from error


@dataclass(frozen=True)
class FileTraffic:
    """The file has each job's events/s, which are divided among its sources as they are now."""

    path: Path
    has_column_per_job: bool

    async def load_traffic(self, report: JobReport) -> Traffic:
        curve = read_curve(self.path, report.job_name if self.has_column_per_job else None)
        rates = _get_source_rates(report)
        curves = {
            name: replace(curve, peak_value=curve.peak_value * rate / sum(rates.values()))
            for name, rate in rates.items()
        }
        return Traffic(curves, [])


def is_complete_history(span_s: float, requested_s: float) -> bool:
    return span_s >= _COMPLETE_HISTORY_FRACTION * min(requested_s, DAY_S)


def format_span(span_s: float) -> str:
    return f"{span_s / 3600:.1f} h" if span_s >= 3600 else f"{span_s / 60:.1f} min"


def _describe_error(error: Exception) -> str:
    if isinstance(error, FlinkRequestError):
        with suppress(msgspec.DecodeError):
            return f"{error}: {msgspec.json.decode(error.body, type=_PrometheusError).error:.500}"
    return str(error)


def _get_source_rates(report: JobReport) -> dict[str, float]:
    """Return the current rate of each source that has records."""
    assert report.detail
    sources = report.detail.graph.sources
    rates = {
        row.operator: row.demand_rate for row in report.detail.operators if row.operator in sources and row.demand_rate
    }
    if not rates:
        raise InvalidInputError("the job read no record while it was observed, so its costs are unknown")
    return rates
