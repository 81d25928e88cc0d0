"""Simulate seeded random jobs in real time, without a stated utilization, under traffic that is hard to follow.

    python -m benchmarks.random_traffic --output traffic --seeds 0 60 --processes 8

The first of two days is the warm-up. Each scenario's file and report stay in OUTPUT/SEED/.
"""

import math
import random

from benchmarks.random_scenarios import assign_costs, draw_operators, draw_source, run_seeds
from streamscale.autoscaler.settings import DAY_S
from tests.support.scenarios import build_event, create_scenario

DURATION_S = 2 * DAY_S


def draw_incidents(generator, count, factors, ramps_s, durations_s):
    """Return count changes of the traffic, one in each of count equal periods. The other arguments are ranges."""
    events = []
    for index in range(count):
        at_s, ramp_s = round((index + generator.uniform(0, 0.8)) * DURATION_S / count), generator.randint(*ramps_s)
        factor, duration_s = round(generator.uniform(*factors), 3), ramp_s + generator.randint(*durations_s)
        events.append(build_event(at_s, "scale_traffic", "source0", factor, ramp_s=ramp_s, duration_s=duration_s))
    return events


def write_values(path, interval_s, values):
    rows = [f"{index * interval_s},{value:.4f}" for index, value in enumerate(values)]
    path.write_text("\n".join(["time_s,value", *rows, ""]))


def draw_traffic(generator, kind, curve_path):
    """Return the scenario's events. Some kinds replace its daily curve instead."""
    match kind:
        case "ramps":
            return draw_incidents(generator, generator.choice([2, 4]), (1.6, 2.4), (600, 1200), (1200, 5400))
        case "spikes":
            return draw_incidents(generator, generator.choice([2, 4, 8]), (1.5, 3), (30, 90), (300, 1200))
        case "outages":
            return draw_incidents(generator, 2, (0, 0.03), (10, 600), (600, 3600))
        case "periodic":
            high_count, low_level = generator.randint(2, 12), generator.uniform(0.05, 0.6)
            write_values(curve_path, 10, [1] * high_count + [low_level] * high_count * generator.randint(2, 20))
        case "volatile":
            write_values(curve_path, generator.choice([120, 300]), [generator.gammavariate(2, 1) for _ in range(1440)])
        case "wandering":
            deviation, level, values = generator.uniform(0.01, 0.05), 0.0, []
            for minute in range(2880):
                level = 0.9 * level + generator.gauss(0, deviation)
                values.append(math.exp(level) * (1 + 0.5 * math.sin(2 * math.pi * minute / 1440)))
            write_values(curve_path, 60, values)
    return []


def create_traffic_scenario(seed, directory):
    generator = random.Random(seed)
    kind = ("ramps", "spikes", "outages", "periodic", "volatile", "wandering")[seed % 6]
    # A hot key or a partition that exceeds a subtask would hide the policy's behavior.
    source = draw_source(generator, directory, "source0") | {"zipf_exponent": 0.4, "partitions": 512}
    operators = draw_operators(generator, ["source0"])
    job = {"key_groups": 1024, "sources": [source], "operators": operators}
    cluster = {"slots_per_node": generator.choice([2, 4]), "node_startup_s": generator.choice([60, 90, 120])}
    table = {"name": f"{kind}-{seed}", "duration_s": DURATION_S, "warmup_s": DAY_S, "seed": seed}
    table["cluster"] = cluster | {"max_nodes": 200}
    events = draw_traffic(generator, kind, directory / source["curve"])
    assign_costs(generator, operators, create_scenario(directory, job=job, **table))
    return create_scenario(directory, job=job, events=events, **table)


if __name__ == "__main__":
    run_seeds(__doc__, create_traffic_scenario)
