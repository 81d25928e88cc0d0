"""Measures the CPU time of the control loop, without I/O, on the start of a simulated scenario."""

import argparse
import functools
import time
from collections import defaultdict
from collections.abc import Callable
from pathlib import Path
from typing import Any

import numpy as np

from streamscale.control.loop import ControlLoop
from streamscale.scenario.reader import read_scenario
from streamscale.scenario.simulator.run import Simulation


def record_cpu_times(method: Callable[..., Any], cpu_times_s: list[float]) -> Callable[..., Any]:
    @functools.wraps(method)
    def call_method(*arguments: Any) -> Any:
        started_s = time.process_time()
        result = method(*arguments)
        cpu_times_s.append(time.process_time() - started_s)
        return result

    return call_method


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("scenario", type=Path)
    parser.add_argument("--duration-s", type=float, default=1800)
    arguments = parser.parse_args()
    cpu_times_s: dict[str, list[float]] = defaultdict(list)
    for name in ("evaluate_job", "plan_cycle"):
        setattr(ControlLoop, name, record_cpu_times(getattr(ControlLoop, name), cpu_times_s[name]))
    scenario = read_scenario(arguments.scenario)
    simulation = Simulation(scenario)
    node_count = len(simulation.get_measurements().nodes)
    print(f"Placing {len(scenario.jobs)} jobs on {node_count} nodes: {sum(cpu_times_s['plan_cycle']):.2f} s")
    cpu_times_s["plan_cycle"].clear()
    for _ in range(min(simulation.step_count, round(arguments.duration_s / simulation.step_s))):
        simulation.advance_step()
    for name, times_s in cpu_times_s.items():
        print(
            f"{name}: {len(times_s)} calls, mean {np.mean(times_s) * 1e3:.2f} ms, maximum {max(times_s) * 1e3:.0f} ms"
        )


if __name__ == "__main__":
    main()
