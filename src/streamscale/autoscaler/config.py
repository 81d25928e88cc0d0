"""What the policy is told about a job, as opposed to what it measures."""

import msgspec

from streamscale.autoscaler.decision import Environment
from streamscale.autoscaler.settings import JobSettings, get_group_bounds
from streamscale.autoscaler.timing import Timing
from streamscale.graph.spec import JobGraph

# Up to one epoch of input is unread at any time.
STEADY_LAG_S = 1.5


class JobConfig(msgspec.Struct, frozen=True):
    graph: JobGraph
    settings: JobSettings
    environment: Environment
    timing: Timing
    bounds: dict[str, tuple[int, int]]  # (min_parallelism, max_parallelism) by forward group
    slack_s: float  # the lag that the freshness target allows


def build_config(graph: JobGraph, settings: JobSettings, environment: Environment) -> JobConfig:
    slack_s = max(settings.freshness_target_s / 2, STEADY_LAG_S)
    return JobConfig(graph, settings, environment, environment.timing, get_group_bounds(graph, settings), slack_s)
