"""The dashboard's teams, and a job's nodes, in Chromium."""

import re

import pytest
from playwright.sync_api import expect

from streamscale.cluster.api import SavingBasis, TimelinePoint
from streamscale.cluster.config import NodeSize
from streamscale.cluster.controller.saving import StaticAllocation
from streamscale.cluster.controller.team_usage import UsageMeter
from streamscale.cluster.controller.timeline import Timeline
from streamscale.cluster.team_api import TeamSettings, TeamUsage
from streamscale.cluster.viewer_token import format_dashboard_url
from tests.support.browser import count_overflowing_elements, page  # noqa: F401
from tests.support.cluster import start_cluster, wait_for_state
from tests.support.fleets import FleetDirectory, create_team_client
from tests.support.reported_jobs import build_report

# ruff: noqa: F811


def test_dashboard_filters_4000_jobs_by_team_and_a_teams_link_shows_only_its_jobs(page, tmp_path):
    with start_cluster(tmp_path, coordinator_count=0) as cluster:
        client = cluster.create_client()
        for index in range(40):
            client.set_team_settings(f"team-{index}", TeamSettings(100))
        for name in ["v1.2", *(f"team-{index % 40}.job-{index}" for index in range(3999))]:
            report = build_report(name, state="failing" if name.endswith(("job-7", "job-8")) else "running")
            report.history = []
            client.report_external_job(report)
        page.goto(format_dashboard_url(client.leader_url, cluster.credentials))
        jobs, teams = (page.get_by_role("region", name=name) for name in ("Jobs", "Teams"))
        expect(jobs).to_contain_text("1 to 50 of 4,000")
        teams.get_by_role("link", name="team-7", exact=True).click()
        expect(jobs).to_contain_text("1 to 50 of 100")
        # Equally healthy rows are sorted by the numbers in their names.
        expect(jobs.get_by_role("link")).to_have_text([f"team-7.job-{index}" for index in range(7, 2000, 40)])
        page.reload()
        expect(page.get_by_role("combobox", name="Team")).to_have_value("team-7")
        expect(page.locator(".tile", has_text="Reserved slots")).to_contain_text("quota 100")
        page.get_by_role("combobox", name="Team").select_option("team-39")
        expect(jobs).to_contain_text("1 to 50 of 99")
        page.go_back()
        expect(jobs).to_contain_text("1 to 50 of 100")

        page.set_viewport_size({"width": 390, "height": 800})
        page.goto(format_dashboard_url(client.leader_url, create_team_client(cluster, "team-8").credentials))
        expect(jobs).to_contain_text("1 to 50 of 100")
        expect(teams.get_by_role("link")).to_have_text(["team-8"])
        assert count_overflowing_elements(page) == 0
        page.goto(f"{client.leader_url}/#/jobs/team-7.job-7")
        expect(page.get_by_role("alert")).to_contain_text("only for jobs named team-8.NAME")


def test_job_page_shows_nodes_loads_a_lost_node_and_the_full_limit(page, tmp_path):
    with start_cluster(tmp_path, max_nodes=2, node_size=NodeSize(slot_count=1)) as cluster:
        fleet = FleetDirectory(cluster, tmp_path / "fleet")
        fleet.teams = {"ads": {"slot_quota": 2}}
        job = fleet.add_job("ads.busy", {"cost_us": 1000}, bounds={"count": "2:2"}, paused=True, static_slots=8)
        fleet.apply_fleet()
        job.log.set_rate(1000)
        wait_for_state(job.client, job.name)
        fleet.add_job("ads.waiting", bounds={"count": "2:2"})
        fleet.apply_fleet()
        page.goto(format_dashboard_url(job.client.leader_url, cluster.credentials))
        teams = page.get_by_role("region", name="Teams")
        expect(teams.locator("td[data-title='Node time']")).to_have_text(re.compile(r"[1-9][\d.]* s"))
        expect(teams.locator("td[data-title=Saved]")).to_have_text(re.compile(r"[1-9]\d%"))
        expect(page.get_by_role("region", name="Jobs")).to_contain_text("Team 'ads' has reached its slot_quota of 2.")

        page.get_by_role("link", name="ads.busy").click()
        nodes, node_ids = page.get_by_role("region", name="Nodes"), sorted(cluster.get_agents())
        node_cells = nodes.locator("td[data-title=Node]")
        expect(node_cells).to_have_count(2)
        assert sorted(node_cells.all_inner_texts()) == node_ids  # Tables put node-47c2 before node-322d.
        loads = page.get_by_role("region", name="Subtask load")
        expect(loads.locator("td[data-title=Median]").last).to_have_text(re.compile(r"[1-9]\d%"))
        cluster.get_agents()[node_ids[0]].kill()
        expect(page.locator("pre[data-key=recovery]")).to_contain_text(node_ids[0])
        job.verify_output()


def test_teams_usage_adds_up_to_that_of_the_cluster():
    meter = UsageMeter()
    for team, reserved_slots, static_slots, start_s in [("ads", 2, 8, 0), ("ads", 2, 8, 50), ("", 1, 1, 0)]:
        timeline = Timeline(
            points=[TimelinePoint(t_s=t_s, reserved_slots=reserved_slots) for t_s in range(start_s, 100)]
        )
        meter.add_job(team, timeline, StaticAllocation(static_slots, True, [(start_s, float("inf"))]), now_s=100)
    usage = meter.divide_usage(SavingBasis(period_s=100, mean_node_count=8, mean_static_node_count=13))
    assert usage == {"ads": TeamUsage(600, 1200, pytest.approx(0.5)), "": TeamUsage(200, 100, pytest.approx(-1))}
