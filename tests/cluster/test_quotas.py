"""Team quotas and priorities on real processes."""

from streamscale.cluster.config import NodeSize
from tests.support.cluster import run_command, start_cluster, wait_for_state
from tests.support.fleets import FleetDirectory
from tests.support.waiting import wait_until


def explain_job(fleet, name):
    return run_command("explain", name, "--directory", fleet.cluster.directory.root).stdout


def get_parallelism(job):
    return job.client.get_job(job.name).parallelism.get("count", 0)


def test_quota_limits_a_team_through_a_failover_and_explain_names_it(tmp_path):
    with start_cluster(tmp_path, max_nodes=2, node_size=NodeSize(slot_count=4), controller_count=2) as cluster:
        fleet = FleetDirectory(cluster, tmp_path / "fleet")
        fleet.teams = {"ads": {"slot_quota": 2}}
        busy = fleet.add_job("ads.busy", {"cost_us": 1000})
        fleet.apply_fleet()
        busy.log.set_rate(3000)
        wait_until(lambda: "Team 'ads' has reached its slot_quota of 2." in explain_job(fleet, "ads.busy"))
        wait_until(lambda: get_parallelism(busy) == 2)

        waiting = fleet.add_job("ads.waiting", bounds={"count": "2:2"})
        fleet.apply_fleet()
        wait_until(lambda: "Waiting for slots. Team 'ads' has reached" in explain_job(fleet, "ads.waiting"))
        cluster.controllers[cluster.controller_urls.index(fleet.client.leader_url)].kill()
        wait_until(lambda: "team quota: needs" in explain_job(fleet, "ads.busy"))
        assert fleet.client.get_job("ads.waiting").status.state == "pending" and get_parallelism(busy) == 2

        fleet.teams["ads"]["slot_quota"] = 8
        fleet.apply_fleet()
        wait_for_state(fleet.client, "ads.waiting")
        wait_until(lambda: get_parallelism(busy) > 2)
        waiting.log.append_events(1000)
        for job in (busy, waiting):
            job.verify_output()


def test_backfill_gives_its_slots_to_another_job_and_takes_them_again(tmp_path):
    with start_cluster(tmp_path, max_nodes=1, node_size=NodeSize(slot_count=6)) as cluster:
        fleet = FleetDirectory(cluster, tmp_path / "fleet")
        backfill = fleet.add_job("backfill", {"cost_us": 1000}, priority="low", bounds={"count": "1:4"})
        live = fleet.add_job("live", {"cost_us": 1000}, bounds={"count": "1:4"})
        fleet.apply_fleet()
        backfill.log.set_rate(3000)
        wait_until(lambda: get_parallelism(backfill) == 4)
        live.log.set_rate(3000)
        wait_until(lambda: get_parallelism(live) == 4 and get_parallelism(backfill) <= 2)
        wait_until(lambda: "jobs with a priority above low" in explain_job(fleet, "backfill"))
        live.verify_output()
        fleet.client.cancel_job("live")
        wait_until(lambda: get_parallelism(backfill) == 4)
        backfill.verify_output()


def test_job_stops_for_one_of_a_higher_priority_and_resumes_after_a_failover(tmp_path):
    with start_cluster(tmp_path, max_nodes=1, node_size=NodeSize(slot_count=2), controller_count=2) as cluster:
        fleet = FleetDirectory(cluster, tmp_path / "fleet")
        fleet.teams = {"ads": {"slot_quota": 1}}
        backfill = fleet.add_job("ads.backfill", {"cost_us": 1000}, priority="low", bounds={"count": "2:2"})
        fleet.apply_fleet()
        backfill.log.set_rate(1000)
        wait_until(backfill.output.read_records)
        live = fleet.add_job("ads.live", {"cost_us": 1000}, bounds={"count": "2:2"})
        assert fleet.apply_fleet() == {"ads.live": "create"}
        [entry] = wait_until(
            lambda: [each for each in fleet.client.get_history("ads.backfill") if each.action == "preempt"]
        )
        live.log.set_rate(1000)
        wait_until(live.output.read_records)
        backfill.log.set_rate(0)
        status = fleet.client.get_job("ads.backfill").status
        assert (status.state, status.subtask_count) == ("pending", 0) and status.freshness_s > 0
        assert entry.reason.startswith("ads.live has the priority normal")
        wait_until(lambda: any("the job was preempted" in line.text for line in fleet.client.get_logs("ads.backfill")))

        cluster.controllers[cluster.controller_urls.index(fleet.client.leader_url)].kill()
        wait_until(lambda: "Team 'ads' has reached its slot_quota of 1." in explain_job(fleet, "ads.backfill"))
        assert fleet.apply_fleet() == {}
        live.verify_output()
        fleet.client.cancel_job("ads.live")
        backfill.verify_output()
