"""Simulates the largest job's peak on the measured speeds of 175 VMs, of which a few lose half of their cores.

Usage: python -m benchmarks.simulate_stragglers [--max-nodes 220] [--first-speed-column 0] [--host-pause-s 0.2]
"""

import argparse
import tempfile
from pathlib import Path

import numpy as np
import tomli_w

from benchmarks.simulate_largest_job import SCENARIO_DIRECTORY, build_table
from streamscale.scenario.reader import read_scenario
from streamscale.scenario.simulator.run import Simulation

REPORT_INTERVAL_S = 20


def simulate_peak(max_nodes=None, first_speed_column=0, host_pause_s=0.2, duration_s=300, fraction=1.0, node_slots=20):
    """Without max_nodes, the job has only the nodes on which it starts, like one in a pool."""
    table = build_table(fraction, has_equal_nodes=True)
    table.update(duration_s=duration_s, warmup_s=0, time_scale=10, target_utilization=0.665, events=[])
    if not max_nodes:
        table["events"] = [{"at_s": 0, "duration_s": duration_s, "action": "fail_provisioning", "value": 1}]
    (source,) = table["jobs"][0]["sources"]
    del source["curve"], source["curve_start_s"]
    table["cluster"].update(
        max_nodes=max_nodes or 1000,
        slots_per_node=node_slots,
        memory_per_node_mb=22_000,
        node_startup_s=0,
        node_speeds=str(SCENARIO_DIRECTORY / "noisy" / "straggler-speeds.csv"),
        host_pause_s=host_pause_s,
    )
    with tempfile.TemporaryDirectory() as directory:
        path = Path(directory) / "scenario.toml"
        path.write_text(tomli_w.dumps(table))
        return Simulation(read_scenario(path, first_speed_column)).run_to_end()


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--max-nodes", type=int, help="by default, no node can be added or replaced")
    parser.add_argument("--first-speed-column", type=int, default=0)
    parser.add_argument("--host-pause-s", type=float, default=0.2)
    parser.add_argument("--duration-s", type=float, default=300)
    run = simulate_peak(**vars(parser.parse_args()))
    for move in run.rescales:
        print(f"{move.decided_s:.0f} to {move.finished_s:.0f} s, {move.bytes_moved / 1e9:.0f} GB: {move.reason}")
    lags_s = np.interp(np.arange(0, run.times_s[-1] + 1, REPORT_INTERVAL_S), run.times_s, run.freshness_s[:, 0])
    print(f"Seconds behind, every {REPORT_INTERVAL_S} s:", *[f"{lag_s:.1f}" for lag_s in lags_s])
    print(f"Events/s: {(run.events_appended - run.final_backlog) / run.times_s[-1]:,.0f}")


if __name__ == "__main__":
    main()
