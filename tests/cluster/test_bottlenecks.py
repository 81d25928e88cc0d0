"""What names the subtask or node that a late job waits for."""

import re

import pytest

from streamscale.autoscaler.settings import JobSettings
from streamscale.cluster.controller.status_reason import describe_bottleneck
from tests.support.cluster import CountingJob, run_command, start_cluster
from tests.support.speed_job import DEEP, WIDE, start_job
from tests.support.waiting import wait_until


def describe_job(job):
    job.run_for(2)
    return describe_bottleneck(job.comparison.bottlenecks, job.placement, job.estimator.get_current_speeds("abc"))


def test_slow_node_is_named_with_its_speed():
    job = start_job(WIDE)
    job.set_node_speed("b", 0.4)
    assert re.fullmatch(
        r"It waits for subtask [23] of 'wide' on node b, which is saturated while the others are 6\d% busy\. "
        r"That node runs at (3[6-9]|4[0-4])% of normal speed\.",
        describe_job(job),
    )


def test_subtask_with_costly_keys_is_named_with_its_time_per_record():
    job = start_job(WIDE)
    job.cost_factors["c1"] = 3
    assert re.search(r"subtask 5 of 'wide' on node c, .* It takes [23]\.\d times as long per record", describe_job(job))


def test_only_subtask_of_a_group_is_named():
    job = start_job(DEEP)
    job.rate_factors["b0"] = 2
    assert describe_job(job) == "It waits for subtask 0 of 'group-b0' on node b, which is saturated."


@pytest.mark.parametrize("rate_factor", [1, 2])
def test_no_subtask_is_named_if_all_are_equally_busy(rate_factor):
    job = start_job(WIDE)
    job.rate_factors.update(dict.fromkeys(WIDE["wide"].split(), rate_factor))
    assert describe_job(job) == ""


def test_status_and_explain_name_the_subtask_of_a_late_job(tmp_path):
    with start_cluster(tmp_path, min_nodes=1, max_nodes=1) as cluster:
        job = CountingJob(cluster)
        job.submit({"cost_us": "2000"}, settings=JobSettings(freshness_target_s=2, paused=True))
        job.log.set_rate(2000)
        [node] = wait_until(job.client.list_nodes)
        expected = f"It waits for subtask 0 of 'count' on node {node.node_id}, which is saturated."

        def read_output(command):
            return " ".join(run_command(command, job.name, "--directory", cluster.directory.root).stdout.split())

        wait_until(lambda: expected in job.client.get_job(job.name).lag_cause)
        wait_until(lambda: expected in read_output("status"))
        wait_until(lambda: expected in read_output("explain"))
