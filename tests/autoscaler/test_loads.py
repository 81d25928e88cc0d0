from streamscale import Job
from streamscale.autoscaler.costs import OperatorCost
from streamscale.autoscaler.estimate import Estimate
from streamscale.autoscaler.firings import Cycle, Firings
from streamscale.autoscaler.loads import compute_flows
from tests.support.workers import ListSource


def test_output_ratio_that_is_rounded_below_zero_gives_no_flow():
    job = Job("job")
    job.source("events", ListSource({})).filter("filter", bool).sort_by_time("sort").sink("output")
    ratios = {"events": 1.0, "filter": -4e-16, "sort": 1.0, "output": 0.0}
    estimate = Estimate(
        operators={name: OperatorCost(output_ratio=ratio) for name, ratio in ratios.items()},
        firings={"sort": Firings(Cycle(0.0), fired_count=10.0, rate=5.0, input_rate=5.0)},
    )
    assert compute_flows(job.build_topology(), estimate, {"events": 100.0})["sort"] == (0.0, 0.0, 0.0)
