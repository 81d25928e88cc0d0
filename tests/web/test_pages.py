"""The dashboard and report.html in Chromium."""

import shutil

import pytest
from playwright.sync_api import expect, sync_playwright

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
        page = browser.new_page()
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
        jobs.get_by_role("button", name="Next").click()
        expect(jobs.get_by_role("link").first).to_have_text("job-50")
        page.get_by_role("searchbox").fill("JOB-399")
        expect(jobs.get_by_role("link")).to_have_count(10)
        page.get_by_role("searchbox").clear()
        jobs.get_by_role("button", name="Freshness").click()
        client.report_external_job(late_report)
        jobs.get_by_role("link").first.click()

        expect(page.get_by_role("heading", level=1)).to_have_text("late")
        expect(page.locator(".operator")).to_have_class(["operator idle", "operator bad", "operator bad"])
        expect(page.locator(".edge")).to_have_count(3)
        expect(page.get_by_role("region", name="Parallelism").locator(".line")).to_have_count(2)
        expect(page.get_by_role("region", name="Decisions")).to_contain_text(f"count 1 → 2{MARKUP}0.25 s3 s4 MB")
        expect(page.locator("pre")).to_have_text(MARKUP)
        expect(page.locator("img")).to_have_count(0)

        page.goto(f"{client.leader_url}/#/jobs/absent")
        expect(page.get_by_role("alert")).to_contain_text("there is no job 'absent'")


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
