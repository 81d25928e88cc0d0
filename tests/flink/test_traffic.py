"""The traffic that `flink --report` takes from a mock of Prometheus."""

from types import SimpleNamespace

import pytest
from aiohttp import web
from aiohttp.test_utils import TestServer

from streamscale.errors import InvalidInputError
from streamscale.flink.access import FlinkAccess
from streamscale.flink.report import JobReport
from streamscale.flink.rest import FlinkClient
from streamscale.flink_report.traffic import DEFAULT_QUERY, PrometheusTraffic

DAY_S = 86_400
STEP_S = 120
OBSERVED_RATE = 1000


def build_series(rate, start_s=0, end_s=DAY_S, **labels):
    values = [[1_700_000_000 + time_s, str(rate)] for time_s in range(start_s, end_s + 1, STEP_S)]
    return {"metric": labels, "values": values}


async def load_traffic(*series, error=None):
    async def answer_query(_request):
        return web.json_response({"error": error, "data": {"result": series}}, status=400 if error else 200)

    operator = SimpleNamespace(operator="events", demand_rate=OBSERVED_RATE)
    detail = SimpleNamespace(graph=SimpleNamespace(sources=["events"]), operators=[operator])
    report = JobReport(url="", job_id="current", job_name="orders", detail=detail, vertex_ids={"events": "1"})
    application = web.Application()
    application.router.add_get("/api/v1/query_range", answer_query)
    async with TestServer(application) as server:
        client = FlinkClient(str(server.make_url("")), FlinkAccess())
        try:
            curves, warnings, _ = await PrometheusTraffic(client, DEFAULT_QUERY, DAY_S, STEP_S).load_traffic(report)
        finally:
            await client.close()
    return curves["events"], warnings


async def test_earlier_job_ids_count_but_other_deployments_do_not():
    curve, warnings = await load_traffic(
        build_series(1100, start_s=43_320, job_id="current", namespace="east"),
        build_series(550, end_s=43_200, job_id="previous", namespace="east"),
        build_series(OBSERVED_RATE, job_id="concurrent", namespace="east"),
        build_series(7000, end_s=43_200, job_id="ended", namespace="west"),
    )
    assert (curve.peak_value, curve.values[0], curve.period_s, warnings) == (1100, 0.5, DAY_S, [])


async def test_deployments_with_one_job_id_are_told_apart_by_the_observed_rate():
    rates = {"east": 3000, "west": 900}
    curve, (warning,) = await load_traffic(
        *(build_series(rate, job_id="current", namespace=name) for name, rate in rates.items())
    )
    assert curve.peak_value == 900 and 'namespace="west"' in warning


async def test_deployments_that_no_label_separates_give_a_warning():
    _, (warning,) = await load_traffic(build_series(2 * OBSERVED_RATE))
    assert "2000 events/s, but the job reads 1000" in warning


async def test_missing_history_is_reported():
    _, warnings = await load_traffic(build_series(OBSERVED_RATE, start_s=DAY_S - 4 * 3600))
    assert warnings == ["Prometheus has only 4.0 h of the requested 24.0 h of history"]
    with pytest.raises(InvalidInputError, match=r"only 10\.0 min"):
        await load_traffic(build_series(OBSERVED_RATE, start_s=DAY_S - 600))


async def test_error_includes_the_text_from_prometheus():
    with pytest.raises(InvalidInputError, match="expected type range vector"):
        await load_traffic(error="parse error: expected type range vector")
