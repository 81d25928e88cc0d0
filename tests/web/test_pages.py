"""The dashboard and report.html in Chromium."""

import json
import shutil
from importlib.resources import files

import pytest
from playwright.sync_api import expect, sync_playwright

from streamscale.autoscaler.decision import Headroom
from streamscale.cluster.viewer_token import format_dashboard_url
from tests.support.cluster import run_command, start_cluster
from tests.support.reported_jobs import build_report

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


@pytest.fixture
def page():
    """A page that fails the test on a script error or a violation of the content security policy."""
    expect.set_options(timeout=30_000)
    errors = []
    with sync_playwright() as playwright:
        browser = playwright.chromium.launch(executable_path=shutil.which("chromium"))
        page = browser.new_page(timezone_id="Asia/Tokyo")
        page.on("pageerror", lambda error: errors.append(error.message))
        page.on("console", lambda message: "Content Security" in message.text and errors.append(message.text))
        yield page
        browser.close()
    assert not errors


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
    overflow = "elements => elements.filter(element => element.scrollWidth > element.clientWidth).length"
    assert page.locator("html, .card, .scroll").evaluate_all(overflow) == 0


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
