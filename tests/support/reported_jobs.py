"""Jobs that exist only as reports to a controller, for tests of its API that need no workers."""

import urllib.error
import urllib.request

from streamscale.autoscaler.decision import OperatorExplanation
from streamscale.autoscaler.settings import JobSettings
from streamscale.cluster.api import ExternalJobReport, HistoryEntry, JobDetail, JobStatus
from streamscale.graph.spec import Edge, JobGraph, KeyDescription, OperatorSpec

GRAPH = JobGraph(
    (
        OperatorSpec("events", "source"),
        OperatorSpec(
            "count",
            "keyed",
            (Edge("events", "hash"),),
            max_parallelism=8,
            state_signature="count: <i8",
            keys=(KeyDescription("events", "events", "field 'key'", ""),),
        ),
        OperatorSpec("output", "sink", (Edge("count", "forward"), Edge("events", "hash")), publishes=True),
    ),
    64,
)


def build_report(name, text="a reason", **status_fields):
    """text appears wherever a job's own text can: as its reason, its hot key and in its history."""
    fields = {"state": "running", "source_rate": 1200.0, "backlog": 5, "freshness_s": 1.5, **status_fields}
    detail = JobDetail(
        status=JobStatus(name=name, backend="flink", reason=text, subtask_count=3, **fields),
        graph=GRAPH,
        settings=JobSettings(),
        parallelism={"events": 1, "count": 2},
        operators=[
            OperatorExplanation("events", "events", 1200, 12000, 0.1, 1, 1, "demand"),
            OperatorExplanation("count", "count", 1200, 667, 0.9, 2, 3, "hot_key", text),
            OperatorExplanation("output", "count", 2400, 15000, 0.08, 2, 3, "forward_group"),
        ],
        decision_action="recommend",
        decision_reason=text,
    )
    entry = HistoryEntry(
        entry_id="1",
        time_s=1.8e9,
        action="rescale",
        reason=text,
        changes={"count": (1, 2)},
        outcome="committed",
        pause_s=0.25,
        lag_window_s=3.0,
        bytes_moved=4_000_000,
    )
    return ExternalJobReport(detail=detail, history=[entry])


def send_request(url, token=None, method="GET", body=None):
    """Return the response's status and body."""
    request = urllib.request.Request(url, body, {"Authorization": f"Bearer {token}"} if token else {}, method=method)
    try:
        response = urllib.request.build_opener(urllib.request.ProxyHandler({})).open(request, timeout=60)
    except urllib.error.HTTPError as error:
        response = error
    with response:
        return response.status, response.read()
