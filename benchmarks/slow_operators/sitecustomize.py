"""Slows the synthetic operators of each node by one column of the file in $NODE_SPEEDS, in every release alike.

Put this directory on PYTHONPATH of `streamscale bench`. The file has the format of cluster.node_speeds, with rows at
equal intervals from 0. Unlike that key, this slows neither the engine nor the agent.
"""

import importlib.util
import itertools
import os
from pathlib import Path

# The release under test may not have this module.
WRAPPING_PATH = Path(__file__).resolve().parents[2] / "src/streamscale/scenario/bench/wrapping.py"

TABLE = [list(map(float, line.split(","))) for line in Path(os.environ["NODE_SPEEDS"]).read_text().split()[1:]]
ROW_INTERVAL_S = TABLE[1][0]

node_indexes = itertools.count()
own_speeds = []  # of this worker's node, by row


def number_nodes(_choose_node_id):
    return lambda *_: f"node-{next(node_indexes)}"


def select_column(initialize):
    def initialize_runtime(runtime, environment, *arguments, **options):
        node_index = int(environment.slot.node_id.removeprefix("node-"))
        own_speeds[:] = [row[1 + node_index % (len(row) - 1)] for row in TABLE]
        initialize(runtime, environment, *arguments, **options)

    return initialize_runtime


def scale_cost(spend_time):
    def spend_scaled_time(cost, record_count):
        row_index = int(max(0, cost._clock.get_time_s()) / ROW_INTERVAL_S)
        spend_time(cost, record_count / own_speeds[row_index % len(own_speeds)])

    return spend_scaled_time


spec = importlib.util.spec_from_file_location("slow_operators_wrapping", WRAPPING_PATH)
spec.loader.exec_module(wrapping := importlib.util.module_from_spec(spec))
wrapping.wrap_on_import(
    {
        "streamscale.cluster.providers.base": {"NodeProvider.choose_node_id": number_nodes},
        "streamscale.engine.worker.runtime": {"WorkerRuntime.__init__": select_column},
        "streamscale.scenario.synthetic.costs": {"OperatorCost.spend_time": scale_cost},
    }
)
