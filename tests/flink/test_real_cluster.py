"""`streamscale flink --apply` against Apache Flink. The four jobs run at the same time on one cluster."""

from dataclasses import dataclass

import pytest

from tests.support.flink.autoscaler import ReportReader, run_autoscaler
from tests.support.flink.cluster import PIPELINE_CONFIG, FlinkCluster, Traffic
from tests.support.waiting import wait_until

pytestmark = pytest.mark.timeout(600)

SLOT_COUNT = 64
# Job name -> (events/s, initial backlog, stages as name:partitioning:parallelism:costMicros:maxRate).
JOBS = {
    "traffic": (1000, 0, ["work:hash:1:500:0"]),
    "forward": (3000, 0, ["work:hash:1:500:0", "store:forward:1:20:0"]),
    "slow-sink": (4000, 0, ["work:hash:3:500:0", "store:rebalance:1:100:1500"]),
    "catch-up": (2500, 60_000, ["work:hash:1:500:0"]),
}


@dataclass
class RunningJob:
    name: str
    job_id: str
    traffic: Traffic
    cluster: FlinkCluster
    reader: ReportReader

    def get_parallelism(self, vertex_name):
        return self.cluster.get_vertex(self.job_id, vertex_name)["parallelism"]

    def get_changes(self, vertex_name):
        changes = (entry["changes"] for entry in self.reader.get_rescales(self.name))
        return [change[vertex_name] for change in changes if vertex_name in change]

    def get_details(self):
        return [report["detail"] for report in self.reader.get_reports(self.name) if report["is_conclusive"]]

    def has_caught_up(self):
        details = self.get_details()
        return bool(details) and details[-1]["status"]["backlog"] < JOBS[self.name][0]


def wait_for(condition, description):
    return wait_until(condition, timeout_s=240, description=description, interval_s=1)


@pytest.fixture(scope="module")
def jobs(tmp_path_factory):
    directory = tmp_path_factory.mktemp("flink")
    config = {**PIPELINE_CONFIG, "taskmanager.numberOfTaskSlots": SLOT_COUNT}
    with FlinkCluster(directory, 1, config) as cluster:
        traffic = {name: Traffic(directory / f"{name}.traffic") for name in JOBS}
        job_ids = {name: cluster.submit_job("PipelineJob", name, traffic[name].path, *JOBS[name][2]) for name in JOBS}
        for name, (rate, backlog, _) in JOBS.items():
            traffic[name].set_rate(rate)
            traffic[name].add_backlog(backlog)
        with run_autoscaler(cluster.url, directory, "--time-scale", "720") as reader:
            yield {name: RunningJob(name, job_ids[name], traffic[name], cluster, reader) for name in JOBS}


def test_job_is_scaled_up_and_down_with_its_traffic(jobs):
    job = jobs["traffic"]
    wait_for(lambda: len(job.get_details()) >= 3, "the first decisions")
    job.traffic.set_rate(5000)
    wait_for(lambda: job.get_parallelism("work") >= 3 and job.has_caught_up(), "capacity for a load of 2.5 slots")
    job.traffic.set_rate(500)
    wait_for(lambda: job.get_parallelism("work") == 1, "the scale-down for a load of 0.25 slots")
    assert job.reader.get_reports(job.name)[-1]["restart_pause_s"] > 0


def test_unchained_forward_pair_is_kept_equal(jobs):
    job = jobs["forward"]
    wait_for(lambda: job.get_changes("work"), "a rescale")
    details = wait_for(
        lambda: (details := job.cluster.get_json(f"/jobs/{job.job_id}"))["state"] == "RUNNING" and details, "the job"
    )
    work, store = (next(item for item in details["vertices"] if item["name"] == name) for name in ("work", "store"))
    assert work["parallelism"] == store["parallelism"] > 1
    store_node = next(node for node in details["plan"]["nodes"] if node["id"] == store["id"])
    assert store_node["inputs"][0]["ship_strategy"] == "FORWARD"
    # One value for all four bounds leaves the scheduler no other choice when slots are short.
    requirements = job.cluster.get_json(f"/jobs/{job.job_id}/resource-requirements")
    assert len({bound for item in (work, store) for bound in requirements[item["id"]]["parallelism"].values()}) == 1


def test_no_scale_down_above_a_slow_sink(jobs):
    job = jobs["slow-sink"]

    def find_limited_decisions():
        tables = ({row["operator"]: row for row in detail["operators"]} for detail in job.get_details())
        return [rows for rows in tables if rows["store"]["constraint"] == "external_limit"]

    wait_for(lambda: len(find_limited_decisions()) >= 20, "20 decisions that name the sink's external limit")
    assert min(rows["work"]["busy_fraction"] for rows in find_limited_decisions()) < 0.4
    assert all(after >= 3 for _, after in job.get_changes("work"))
    assert job.get_parallelism("work") >= 3


def test_no_second_scale_up_from_catch_up(jobs):
    job = jobs["catch-up"]
    wait_for(job.has_caught_up, "the backlog to drain")
    decision_count = len(job.get_details())
    wait_for(lambda: len(job.get_details()) >= decision_count + 5, "further decisions")
    assert sum(after > before for before, after in job.get_changes("work")) == 1
