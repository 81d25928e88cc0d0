"""Replay recorded summaries through the speed estimator, and print how often and how well it follows the nodes."""

import argparse
import itertools
import math
import statistics
from collections import defaultdict
from pathlib import Path
from types import SimpleNamespace

from benchmarks.summary_log import read_summaries
from streamscale.control.node_speeds import NodeSpeeds
from streamscale.control.work_comparison import WorkComparison
from streamscale.graph.assignment import get_node_ids
from streamscale.scheduler.demand import WeightedPlacement
from streamscale.scheduler.ledger import SLOW_NODE_SPEED

ERROR_WINDOW_S = 30


def replay_summaries(summaries):
    """A summary does not name the nodes that transfer state, so every node counts as one during a rescale."""
    estimator, comparison, start_s, previous_s, transfer_end_s = NodeSpeeds(), None, None, 0.0, 0.0
    change_count, verdicts, errors = 0, [], defaultdict(list)
    for summary in summaries:
        metrics, now_s = summary.metrics, summary.time_s
        if not metrics or not metrics.work or now_s - previous_s < 0.9:
            continue
        graph = SimpleNamespace(group_names=defaultdict(str))  # a summary has no graph
        comparison, start_s, previous_s = comparison or WorkComparison(graph), start_s or now_s, now_s
        transfer_end_s = now_s + 4 if summary.rescale else transfer_end_s
        node_ids, before = get_node_ids(summary.placement), dict(estimator.speeds)
        current = WeightedPlacement(summary.placement, summary.shares)
        observations = comparison.add_sample(metrics, current, lambda _: 1, node_ids if now_s < transfer_end_s else ())
        for node_id, each in observations.items() if now_s >= transfer_end_s else ():
            speed = statistics.median(each.computing or each.waiting or [each.core_share])
            errors[node_id, now_s // ERROR_WINDOW_S].append(math.log(speed / before.get(node_id, 1.0)))
        estimator.add_observations(summary.name, observations, now_s)
        estimator.update_nodes(node_ids, node_ids, now_s)
        for node_id in node_ids:
            old, new = before.get(node_id, 1.0), estimator.speeds.get(node_id, 1.0)
            change_count += old != new
            if old != new < SLOW_NODE_SPEED:
                verdicts.append(f"{node_id}@{now_s - start_s:.0f}={new:.2f}")
    error = math.sqrt(statistics.fmean([statistics.fmean(each) ** 2 for each in errors.values()] or [0]))
    return f"{change_count} changes, RMS error {error:.3f}, {len(verdicts)} slow: {' '.join(verdicts[:8])}"


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("path", type=Path, help="summaries.jsonl.gz of the control role of benchmarks.multi_host")
    for name, job_summaries in itertools.groupby(read_summaries(parser.parse_args().path), lambda each: each.name):
        print(name, replay_summaries(job_summaries))
