from types import SimpleNamespace

import msgspec
import pytest

from streamscale.errors import InvalidInputError
from streamscale.flink_report.traffic import DEFAULT_QUERY, PrometheusTraffic

DAY_TIMES_S = range(1_700_000_000, 1_700_086_401, 120)


async def load_traffic(observed_rates, samples):
    """Both arguments are by source."""

    async def query_range(path, response_type, query, **parameters):
        series = [{"metric": {}, "values": values} for name, values in samples.items() if f'"{name}"' in query]
        return msgspec.json.encode({"status": "success", "data": {"resultType": "matrix", "result": series}})

    rows = [SimpleNamespace(operator=name, demand_rate=rate) for name, rate in observed_rates.items()]
    detail = SimpleNamespace(graph=SimpleNamespace(sources=tuple(observed_rates)), operators=rows)
    vertex_ids = {name: name for name in observed_rates}
    report = SimpleNamespace(job_id="a", job_name="orders", detail=detail, vertex_ids=vertex_ids)
    return await PrometheusTraffic(SimpleNamespace(get=query_range), DEFAULT_QUERY, 86400, 120).load_traffic(report)


@pytest.mark.parametrize(("gap_s", "is_complete"), [(22 * 3600, False), (600, True)])
async def test_gap_does_not_count_as_history(gap_s, is_complete):
    samples = [(time_s, "100") for time_s in DAY_TIMES_S if not 0 < time_s - DAY_TIMES_S[30] < gap_s]
    traffic = await load_traffic({"steady": 100}, {"steady": samples})
    assert (traffic.is_complete, not traffic.warnings) == (is_complete, is_complete)


async def test_job_is_not_replayed_without_the_past_traffic_of_an_idle_source():
    rates = {"steady": 100, "daytime": 0, "absent": 0}
    samples = {name: [(time_s, str(rates[name])) for time_s in DAY_TIMES_S] for name in ("steady", "daytime")}
    assert list((await load_traffic(rates, samples)).curves) == ["steady"]
    samples["daytime"][300] = (DAY_TIMES_S[300], "4000")
    with pytest.raises(InvalidInputError, match="source daytime read no record"):
        await load_traffic(rates, samples)
