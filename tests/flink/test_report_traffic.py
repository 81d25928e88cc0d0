import asyncio
import json

from tests.flink.test_command import build_cluster, serve_cluster
from tests.support.cluster import run_command


async def test_report_keeps_the_time_of_day_and_does_not_count_a_job_with_a_short_column(tmp_path):
    old_cluster, new_cluster = build_cluster(), build_cluster()
    new_cluster.job_name = "new"
    (tmp_path / "traffic.csv").write_text(
        "time,orders,new\n2024-03-14T20:00,500,\n2024-03-14T20:50,500,500\n2024-03-14T21:00,500,500\n"
    )
    async with serve_cluster(old_cluster) as old_url, serve_cluster(new_cluster) as new_url:
        arguments = [old_url, new_url, "--duration-s", 8, "--interval-s", 1, "--freshness-target-s", 60]
        arguments += ["--directory", tmp_path, "--report", tmp_path, "--traffic", tmp_path / "traffic.csv"]
        await asyncio.to_thread(run_command, "flink", *arguments)
    jobs = json.loads((tmp_path / "report.json").read_text())["jobs"]
    reasons = {job["job"].split()[0]: job["exclusion_reasons"] for job in jobs}
    assert reasons == {"orders": [], "new": ["Its traffic history is too short."]}
    assert jobs[0]["start_time_of_day_s"] == 20 * 3600
    assert jobs[0]["peak_slot_count"] < jobs[0]["slot_count"]
