"""Carries rates through a job's graph."""

import math
from typing import NamedTuple

from streamscale.autoscaler.estimate import Estimate
from streamscale.graph.spec import JobGraph

# Source name -> records/s.
SourceRates = dict[str, float]
# Forward group name -> busy seconds per second at the current parallelism, without the fixed cost.
GroupLoads = dict[str, float]


class Flow(NamedTuple):
    input_rate: float
    output_rate: float
    load: float


def compute_flows(
    graph: JobGraph, estimate: Estimate, rates: SourceRates, firing_rates: dict[str, float] | None = None
) -> dict[str, Flow]:
    """Return each operator's flow. firing_rates, by operator, replace the rates of firings that the input causes."""
    flows: dict[str, Flow] = {}
    for operator in graph.operators:
        name, cost = operator.name, estimate.operators[operator.name]
        rate = rates.get(name, 0.0)
        for edge in operator.inputs:
            rate += flows[edge.upstream].output_rate * cost.received_rate / cost.offered_rate
        output_rate, load = max(rate * cost.output_ratio, 0.0), rate * cost.cost_s  # The ratio can round below 0.
        if wait := estimate.fetch_waits.get(name):
            load += rate * wait.wait_s
        if (firings := estimate.firings.get(name)) and firings.fired_count:
            if firing_rates is not None:
                firing_rate = firing_rates.get(name, 0.0)
            else:
                # A key fires once however many records it has, so the exponent is between 0 and 1.
                firing_rate = firings.rate * (math.sqrt(rate / firings.input_rate) if firings.input_rate else 1.0)
            output_rate = max(output_rate + firing_rate * firings.output_count / firings.fired_count, 0.0)
            load += firing_rate * firings.busy_s / firings.fired_count
        flows[name] = Flow(rate, output_rate, load)
    return flows


def compute_loads(
    graph: JobGraph, estimate: Estimate, rates: SourceRates, firing_rates: dict[str, float] | None = None
) -> GroupLoads:
    loads, group_names = dict.fromkeys(graph.groups, 0.0), graph.group_names
    for name, flow in compute_flows(graph, estimate, rates, firing_rates).items():
        loads[group_names[name]] += flow.load
    return loads


def compute_reachable_loads(
    graph: JobGraph, estimate: Estimate, rates: SourceRates, max_loads: GroupLoads
) -> GroupLoads:
    """Like compute_loads, but a group that exceeds its entry in max_loads throttles its sources for the others."""
    loads = offered = compute_loads(graph, estimate, rates)
    overloaded = [name for name, load in offered.items() if load > max_loads[name]]
    for name in sorted(overloaded, key=lambda name: max_loads[name] / offered[name]):
        if (share := max_loads[name] / loads[name]) < 1:
            idle_loads = {source: compute_loads(graph, estimate, rates | {source: 0.0})[name] for source in rates}
            rates = {
                source: rate * (share if idle_loads[source] < loads[name] else 1) for source, rate in rates.items()
            }
            loads = compute_loads(graph, estimate, rates)
        else:
            overloaded.remove(name)
    return loads | {name: offered[name] for name in overloaded}
