"""The past traffic of a Flink job's sources, from Prometheus or from a file."""

import re
import time
from dataclasses import dataclass, replace
from pathlib import Path
from string import Template

import msgspec

from streamscale.errors import InvalidInputError
from streamscale.flink.report import JobReport
from streamscale.flink.rest import FlinkClient, FlinkRequestError
from streamscale.scenario.curve import Curve
from streamscale.scenario.curve_file import parse_prometheus_curve, read_curve

DEFAULT_QUERY = (
    "sum(rate(flink_taskmanager_job_task_operator_numRecordsOut"
    '{job_name="$job_name",task_id="$vertex_id",operator_name=~"Source.*"}[$step]))'
)
# Prometheus refuses a range query of more than 11,000 points.
MAX_POINT_COUNT = 10_000


@dataclass(frozen=True)
class PrometheusTraffic:
    client: FlinkClient
    query: str
    history_s: float
    step_s: float

    async def load_curves(self, report: JobReport) -> dict[str, Curve]:
        return {name: await self._load_curve(report, name) for name in _get_source_rates(report)}

    async def _load_curve(self, report: JobReport, source: str) -> Curve:
        step, end_s = f"{round(1000 * max(self.step_s, self.history_s / MAX_POINT_COUNT))}ms", time.time()
        # Flink's Prometheus reporter replaces the same characters in label values.
        job_name = re.sub(r"[^a-zA-Z0-9:_]", "_", report.job_name)
        vertex_id = re.sub(r"\W", "_", report.vertex_ids[source])
        query = Template(self.query).safe_substitute(job_name=job_name, vertex_id=vertex_id, step=step)
        parameters = {"query": query, "start": f"{end_s - self.history_s:.3f}", "end": f"{end_s:.3f}", "step": step}
        try:
            return parse_prometheus_curve(
                bytes(await self.client.get("/api/v1/query_range", msgspec.Raw, **parameters))
            )
        except (FlinkRequestError, ValueError, msgspec.DecodeError) as error:
            raise InvalidInputError(f"Prometheus query {query}: {error}") from error


@dataclass(frozen=True)
class FileTraffic:
    """The file has each job's events/s, which are divided among its sources as they are now."""

    path: Path
    has_column_per_job: bool

    async def load_curves(self, report: JobReport) -> dict[str, Curve]:
        curve = read_curve(self.path, report.job_name if self.has_column_per_job else None)
        rates = _get_source_rates(report)
        return {
            name: replace(curve, peak_value=curve.peak_value * rate / sum(rates.values()))
            for name, rate in rates.items()
        }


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
