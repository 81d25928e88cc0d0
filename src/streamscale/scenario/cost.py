"""A run's bill at the scenario's prices, per hour."""

from streamscale.scenario.format import ScenarioTable
from streamscale.scenario.measurements import RunMeasurements

# A simulation makes no requests. It assumes these rates per node second, with a state and an output bundle.
SIMULATED_PUT_OR_LIST_RATE = 2.3
SIMULATED_GET_RATE = 1.0


def compute_hourly_cost(
    table: ScenarioTable, run: RunMeasurements, node_seconds: float, static_node_count: int
) -> dict[str, float] | None:
    """The static cluster is charged only for its nodes, so that net_saving is not overstated."""
    if (prices := table.prices) is None:
        return None
    node_count = node_seconds / (table.duration_s - table.warmup_s)
    put_rate, get_rate = node_count * SIMULATED_PUT_OR_LIST_RATE, node_count * SIMULATED_GET_RATE
    if run.store_put_count is not None:
        put_rate = (run.store_put_count + (run.store_list_count or 0)) / table.duration_s
        get_rate = (run.store_get_count or 0) / table.duration_s
    costs = {
        "nodes": node_count * prices.node_per_hour,
        "control_plane": prices.control_plane_per_hour,
        "store_requests": 3600 * (put_rate * prices.put_or_list_per_1000 + get_rate * prices.get_per_1000) / 1000,
    }
    total, static = sum(costs.values()), static_node_count * prices.node_per_hour
    return costs | {"total": total, "static_nodes": static, "net_saving": 1 - total / static}
