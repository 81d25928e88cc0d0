"""The dashboard and report.html in Chromium."""

import json
import re
from importlib.resources import files

import msgspec
from msgspec.structs import replace
from playwright.sync_api import expect

from streamscale.autoscaler.decision import Headroom, Hold
from streamscale.cluster.api import SavingBasis
from streamscale.cluster.viewer_token import format_dashboard_url
from streamscale.flink_report.fleet import FleetReport, write_fleet_report
from streamscale.redaction import mark_private
from tests.support.browser import count_overflowing_elements, page  # noqa: F401
from tests.support.cluster import run_command, start_cluster
from tests.support.reported_jobs import build_report

# ruff: noqa: F811

MARKUP = "</script><img src=x onerror=alert(1)> $style"
JOB_COUNT = 4000
SCENARIO = f"""
name = "{MARKUP}"
duration_s = 60
cluster.max_nodes = 4

[[jobs]]
name = "job"
sources = [{{ name = "events", peak_rate = 1000 }}]
operators = [{{ name = "output", kind = "sink", inputs = [{{ from = "events", partitioning = "hash" }}] }}]
"""


def test_dashboard_searches_a_large_fleet_and_explains_a_job(page, tmp_path):
    with start_cluster(tmp_path, coordinator_count=0) as cluster:
        client = cluster.create_client()
        late_report = build_report("late", MARKUP, state="failing", freshness_s=42.0)
        client.report_external_job(late_report)
        for index in range(JOB_COUNT - 1):
            report = build_report(f"job-{index}")
            report.history = []
            client.report_external_job(report)
        page.goto(format_dashboard_url(client.leader_url, cluster.credentials))
        assert "token" not in page.url
        expect(page.locator(".tile", has_text="Worst freshness")).to_contain_text("42 s")
        jobs = page.get_by_role("region", name="Jobs")
        expect(jobs).to_contain_text("1 to 50 of 4,000")
        expect(jobs.get_by_role("link").first).to_have_text("late")
        jobs.get_by_role("button", name="Next").click()
        expect(jobs.get_by_role("link").first).to_have_text("job-49")
        page.get_by_role("searchbox").fill("JOB-399")
        expect(jobs.get_by_role("link")).to_have_count(10)
        page.get_by_role("searchbox").clear()
        jobs.get_by_role("button", name="Freshness").click()
        client.report_external_job(late_report)
        jobs.get_by_role("link").first.click()

        expect(page.get_by_role("heading", level=1)).to_have_text("late")
        expect(page.locator(".operator")).to_have_class(["operator idle", "operator warning", "operator idle"])
        expect(page.locator(".edge")).to_have_count(3)
        expect(page.get_by_role("region", name="Parallelism").locator(".line")).to_have_count(2)
        expect(page.get_by_role("region", name="History")).to_contain_text(f"count 1 → 2{MARKUP}0.25 s3 s4 MB")
        expect(page.locator("pre").last).to_have_text(MARKUP)
        expect(page.locator("img")).to_have_count(0)

        page.goto(f"{client.leader_url}/#/jobs/absent")
        expect(page.get_by_role("alert")).to_contain_text("there is no job 'absent'")


def test_dashboard_shows_problems_and_keeps_interactions_through_a_refresh(page, tmp_path):
    with start_cluster(tmp_path, coordinator_count=0) as cluster:
        client = cluster.create_client()
        slow_report = build_report("slow", freshness_s=42.0)
        slow_report.detail.busy_fractions = {"events": 0.1, "count": 0.99, "output": 0.01}
        slow_report.detail.headroom = Headroom(0.8, "Its traffic is smooth.", 12, 86)
        rejecting_report = build_report("rejecting", has_input_warning=True, dead_letter_count=37)
        for report in (build_report("a", dead_letter_count=1), slow_report, rejecting_report):
            client.report_external_job(report)
        page.goto(format_dashboard_url(client.leader_url, cluster.credentials))
        jobs = page.get_by_role("region", name="Jobs")
        expect(jobs.locator(".badge")).to_have_text(["unhealthy", "lagging", "running"])
        for tile, expected in (("Unhealthy jobs 1", "rejecting"), ("1 over", "slow"), ("1 over", "rejecting slow a")):
            page.get_by_role("button", name=tile).click()
            expect(jobs.get_by_role("link")).to_have_text(expected.split())

        link = jobs.get_by_role("link", name="slow")
        link.hover()
        page.mouse.down()
        client.report_external_job(build_report("a", state="failing"))
        expect(jobs.locator(".badge")).to_have_text(["unhealthy", "lagging", "failing"])
        expect(link).to_be_focused()
        page.mouse.up()
        expect(page.get_by_role("heading", level=1)).to_have_text("slow")
        expect(page.locator(".badge").first).to_have_class("badge bad")
        expect(page.locator("pre").first).to_contain_text(
            "42 s behind; the target is 5 s. The busiest operator is 'count', 99% busy"
        )
        expect(page.locator(".operator")).to_have_class(["operator idle", "operator bad", "operator idle"])
        expect(page.locator("dl")).to_contain_text("80%. Its traffic is smooth.Freshness budget12 s of 86 s")

        page.locator("pre").first.select_text()
        client.report_external_job(build_report("slow", freshness_s=50.0))
        expect(page.locator(".tile", has_text="Freshness")).to_contain_text("50 s")
        assert page.evaluate("getSelection().toString()").startswith("Output is 42 s behind")

        points = [
            {"t_s": index, "source_rate": rate, "parallelism": {}} for index, rate in enumerate([1, 2, None, 3, 4])
        ]
        page.route("**/timeline", lambda route: route.fulfill(json=points))
        client.report_external_job(build_report("a", "Records rejected: 1.", dead_letter_count=1))
        page.goto(f"{client.leader_url}/#/jobs/a")
        expect(page.locator("pre")).to_have_class(["banner warning"])
        expect(page.get_by_role("region", name="Traffic").locator(".line")).to_have_count(2)
        history = page.get_by_role("region", name="History")
        expect(history).to_contain_text("2027-01-15 17:00:00 GMT+9")
        history.scroll_into_view_if_needed()
    expect(page.get_by_role("alert")).to_be_in_viewport()
    expect(page.get_by_role("heading", level=1)).not_to_be_in_viewport()


def test_report_of_a_compressed_day_has_times_of_day_and_reasons_and_fits_a_phone(page, tmp_path):
    result = run_command("simulate", files("streamscale.scenario") / "demo/demo.toml", "--output", tmp_path)
    assert result.returncode == 0, result.stderr
    reasons = [rescale["reason"] for rescale in json.loads((tmp_path / "report.json").read_text())["rescale_history"]]
    assert reasons and all(reasons)
    page.set_viewport_size({"width": 390, "height": 800})
    page.goto((tmp_path / "report.html").as_uri())
    expect(page.get_by_role("region", name="Traffic")).to_contain_text("12:00")
    expect(page.locator("td[data-title=Reason]")).to_have_text(reasons)
    assert count_overflowing_elements(page) == 0


def test_report_is_one_file_with_the_charts(page, tmp_path):
    (tmp_path / "scenario.toml").write_text(SCENARIO)
    result = run_command("simulate", tmp_path / "scenario.toml", "--output", tmp_path)
    assert result.returncode == 0, result.stderr
    requests = []
    page.on("request", lambda request: requests.append(request.url))
    page.goto((tmp_path / "report.html").as_uri())
    expect(page.get_by_role("heading", level=1)).to_have_text(MARKUP)
    expect(page.get_by_role("img")).to_have_count(5)
    traffic = page.get_by_role("region", name="Traffic")
    traffic.locator(".plot").hover()
    expect(traffic.locator(".tooltip")).to_contain_text("1K records/s")
    assert requests == [page.url]


def test_flink_report_lists_the_job_with_its_saving(page, tmp_path):
    (tmp_path / "scenario.toml").write_text(SCENARIO + "flink.slot_count = 4\n")
    assert run_command("simulate", tmp_path / "scenario.toml", "--output", tmp_path).returncode == 0
    page.goto((tmp_path / "report.html").as_uri())
    expect(page.get_by_role("button", name=MARKUP)).to_be_visible()
    expect(page.get_by_role("cell", name="3.0 (75%)")).to_be_visible()
    expect(page.get_by_role("region", name="freshness target of 5 s")).to_be_visible()

    job = msgspec.json.decode((tmp_path / "report.json").read_bytes(), type=FleetReport).jobs[0]
    jobs = [replace(job, job=f"job-{index}", peak_slot_count=index) for index in range(60)]
    write_fleet_report(
        [*jobs, replace(job, job="late", within_target=0.4)], tmp_path, [("idle", "no records")], {"idle": 6}
    )
    page.reload()
    expect(page.locator(".tile").first).to_contain_text("180.0 of all 250")
    counted = page.get_by_role("region", name="can be autoscaled")
    counted.get_by_role("button", name="Peak slots").click()
    expect(counted.locator("td button")).to_have_text([each.job for each in reversed(jobs)])
    expect(page.get_by_role("region", name="not counted")).to_contain_text("freshness target 40.00% of the time")
    expect(page.get_by_role("region", name="Skipped jobs").locator("td")).to_have_text(["idle", "6", "no records"])


def test_dashboard_explains_the_saving_holds_and_an_overspent_budget_on_a_phone(page, tmp_path):
    hold = Hold("video", "spare_pool", "spike", 1_800_000_000, 6, 1_800_000_600)
    basis = SavingBasis(
        period_s=86400,
        mean_node_count=6.2,
        mean_static_node_count=12,
        mean_static_slots=22,
        mean_stated_slots=24,
        mean_late_slots=2,
        node_slot_count=2,
    )
    with start_cluster(tmp_path, coordinator_count=0) as cluster:
        client = cluster.create_client()
        report = build_report(
            "video", f"KeyError: {mark_private('secret')}", freshness_s=42.0, state_bytes={"count": 7_000_000}
        )
        report.detail.headroom, report.detail.version, report.detail.rolled_back_to = Headroom(0.8, "", 90, 86), 3, 1
        client.report_external_job(report)
        status = msgspec.to_builtins(replace(client.get_cluster_status(), holds=[hold], saving_basis=basis))
        page.route("**/cluster", lambda route: route.fulfill(json=status))
        page.set_viewport_size({"width": 390, "height": 800})
        page.goto(format_dashboard_url(client.leader_url, cluster.credentials))
        capacity = page.get_by_role("region", name="Capacity")
        expect(capacity).to_contain_text("last 24 h the cluster held 6.2 nodes on average")
        expect(capacity).to_contain_text("12.0: 24 slots that users stated")
        expect(capacity).to_contain_text(re.compile(r"less 2 for .* fills 11.0 nodes of 2 slots. Memory, .* add 1.0"))
        expect(capacity).to_contain_text(re.compile(r"6 spare slots for job video.*Released at 2027-01-15 17:10:00"))
        expect(page.locator("td[data-title=Freshness]")).to_have_text("42 s")
        assert count_overflowing_elements(page) == 0
        client.report_external_job(report)
        page.get_by_role("link", name="video").click()
        for text in ("42 s behind", "budget is overspent", "`streamscale status video` shows", "code of version 1"):
            expect(page.get_by_text(text)).to_be_in_viewport()
        expect(page.locator("td[data-title='State size']")).to_contain_text(["7 MB"])


def test_report_of_recorded_traffic_has_its_time_of_day_and_net_saving(page, tmp_path):
    (tmp_path / "scenario.toml").write_text("prices.node_per_hour = 0.2\n" + SCENARIO)
    (tmp_path / "traffic.csv").write_text("timestamp,value\n2030-05-01T19:50+02:00,5\n2030-05-01T20:10+02:00,5\n")
    result = run_command("simulate", "scenario.toml", "--traffic", "traffic.csv", "--output", ".", cwd=tmp_path)
    assert result.returncode == 0, result.stderr
    page.goto((tmp_path / "report.html").as_uri())
    traffic = page.get_by_role("region", name="Traffic of job")
    expect(traffic).to_contain_text("20:00")
    traffic.locator(".plot").tap()
    expect(traffic.locator(".tooltip")).to_be_visible()
    expect(page.locator(".tile", has_text="Net saving")).to_contain_text("instead of 0.20")
    expect(page.locator("dt")).to_have_text(["Saved", "Ideal", "Limit", "Net"])
