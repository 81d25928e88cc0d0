"""The HTTP API of a leader and a standby, without coordinators or nodes."""

import json
import re
import shutil
import subprocess
from contextlib import suppress
from pathlib import Path

import pytest

from streamscale.cluster.api import MAX_REQUEST_BYTES
from streamscale.cluster.client import ClusterClient
from streamscale.cluster.controller.endpoints import ENDPOINTS
from streamscale.cluster.controller.external_jobs import ExternalJob
from streamscale.cluster.submission import SubmitRequest
from streamscale.cluster.viewer_token import derive_viewer_credentials
from streamscale.errors import InvalidInputError
from streamscale.protocol.worker import JobProgram
from streamscale.redaction import mark_private
from tests.support.cluster import start_cluster
from tests.support.reported_jobs import GRAPH, build_report, send_request
from tests.support.waiting import wait_until

PROMETHEUS_DIRECTORY = Path(__file__).parents[3] / "deploy/prometheus"


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with start_cluster(tmp_path_factory.mktemp("api"), controller_count=2, coordinator_count=0) as cluster:
        yield cluster


@pytest.fixture
def client(cluster):
    client = cluster.create_client()
    client.get_cluster_status()
    return client


def call_leader(client, path, method="GET", body=None):
    return send_request(client.leader_url + path, client.credentials.token, method, body)


def test_every_path_but_the_probes_needs_a_token_and_the_viewer_token_cannot_write(client):
    viewer_token = derive_viewer_credentials(client.credentials).token
    routes = [(endpoint.method, re.sub(r"{\w+}", "absent", endpoint.path)) for endpoint in ENDPOINTS]
    routes += [("GET", path) for path in ("/", "/metrics", "/openapi.json", "/absent")]
    for method, path in routes:
        url = client.leader_url + path
        assert [send_request(url, token, method)[0] for token in (None, "wrong", "é")] == [401] * 3
        expected = (
            403
            if method != "GET" or re.search("/logs|/versions/|/tokens|/declarations", path)
            else 404
            if "absent" in path
            else 200
        )
        assert send_request(url, viewer_token, method)[0] == expected


def test_standby_is_healthy_but_not_ready_and_names_the_leader(cluster, client):
    [standby_url] = set(cluster.controller_urls) - {client.leader_url}

    def names_leader():
        with suppress(OSError):
            status, body = send_request(f"{standby_url}/readyz", None)
            return status == 503 and client.leader_url in body.decode()

    wait_until(names_leader)
    assert json.loads(send_request(f"{standby_url}/healthz", None)[1])["is_leader"] is False
    assert b"streamscale_controller_leader 0" in send_request(f"{standby_url}/metrics", client.credentials.token)[1]


def test_standby_forwards_requests_with_the_rights_of_their_token(cluster, client):
    [standby_url] = set(cluster.controller_urls) - {client.leader_url}
    report = build_report("forwarded", f"ValueError: {mark_private('a secret')}")
    ClusterClient(lambda: [standby_url], client.credentials, 60).report_external_job(report)
    viewer_credentials = derive_viewer_credentials(client.credentials)
    for url in cluster.controller_urls:
        for credentials, expected in ((client.credentials, "a secret"), (viewer_credentials, "[redacted]")):
            response = json.loads(send_request(f"{url}/api/v1/jobs/forwarded", credentials.token)[1])
            assert response["status"]["reason"] == f"ValueError: {expected}"
    assert not any("a secret" in process.log_path.read_text() for process in cluster.controllers)


def test_paused_leader_is_replaced_and_returns_as_a_standby(cluster, client):
    old_url = client.leader_url
    old_leader = cluster.controllers[cluster.controller_urls.index(old_url)]
    old_leader.pause()
    assert client.get_cluster_status().controller_id != old_leader.name
    old_leader.resume()
    wait_until(lambda: client.leader_url.encode() in send_request(f"{old_url}/readyz", client.credentials.token)[1])


@pytest.mark.parametrize(
    ("body", "expected_status", "expected_text"),
    [
        (b"{", 400, "truncated"),
        (b"{}", 400, "graph"),
        (b'{"graph": {"operators": [], "key_group_count": 1}}', 400, "0 sources"),
        pytest.param(b" " * (MAX_REQUEST_BYTES + 1), 413, "size", id="too-large"),
    ],
)
def test_invalid_submission_is_refused_with_its_cause(client, body, expected_status, expected_text):
    status, response = call_leader(client, "/api/v1/jobs/invalid", "PUT", body)
    assert status == expected_status
    assert expected_text in json.loads(response)["error"]


def test_submission_is_idempotent_and_does_not_run_the_code(client, tmp_path):
    program = JobProgram("job.py", f"open({str(tmp_path / 'ran')!r}, 'w')")
    for _ in range(2):
        client.submit_job("stored", SubmitRequest(graph=GRAPH, program=program))
    assert [entry.action for entry in client.get_history("stored")] == ["submit"]
    assert not (tmp_path / "ran").exists()
    with pytest.raises(InvalidInputError, match="used by a streamscale job"):
        client.report_external_job(build_report("stored"))


def test_external_job_receives_its_controls(client):
    report = build_report("external")
    report.history[0].time_s = 1.0  # The history is ordered by time.
    assert client.report_external_job(report).settings == report.detail.settings
    client.update_settings("external", {"paused": True})
    client.rescale_job("external", {"output": 4})
    first, second = client.report_external_job(report), client.report_external_job(report)
    assert (first.manual_parallelism, second.manual_parallelism) == ({"count": 4}, None)
    assert first.settings.paused and second.settings.paused
    assert [entry.action for entry in client.get_history("external")] == ["rescale", "configure"]
    with pytest.raises(InvalidInputError, match="another backend"):
        client.cancel_job("external")


def test_metrics_pass_promtool_keep_their_series_and_cover_the_alerts(client):
    for index in range(120):
        client.report_external_job(build_report(f"large-{index}", reserved_slots=5.0))
    client.report_external_job(build_report("small"))
    series = re.findall(r"(?m)^\w+{.*}", call_leader(client, "/metrics")[1].decode())
    client.report_external_job(build_report("small", state="failing"))
    text = call_leader(client, "/metrics")[1].decode()
    subprocess.run(["promtool", "check", "metrics"], input=text, text=True, check=True)
    assert re.findall(r"(?m)^\w+{.*}", text) == series
    assert 'streamscale_job_healthy{job_name="small"} 0' in text
    alert_metrics = set(re.findall(r"streamscale_\w+", (PROMETHEUS_DIRECTORY / "alerts.yml").read_text()))
    assert alert_metrics <= set(re.findall(r"# TYPE (\w+)", text))


def test_example_prometheus_configuration_and_alerts_are_valid(tmp_path):
    shutil.copytree(PROMETHEUS_DIRECTORY, tmp_path, dirs_exist_ok=True)
    (tmp_path / "viewer-token").write_text("token")
    output = subprocess.check_output(["promtool", "check", "config", tmp_path / "prometheus.yml"], text=True)
    assert "8 rules found" in output


def test_openapi_description_has_every_endpoint_and_schema(client):
    text = call_leader(client, "/openapi.json")[1].decode()
    description = json.loads(text)
    for endpoint in ENDPOINTS:
        assert description["paths"][endpoint.path][endpoint.method.lower()]["summary"]
    assert set(re.findall(r'#/components/schemas/([^"]+)', text)) == set(description["components"]["schemas"])


def test_external_job_can_be_deleted_with_its_settings_once_it_has_ended(client):
    client.report_external_job(build_report("ended"))
    client.update_settings("ended", {"paused": True})
    with pytest.raises(InvalidInputError, match="another backend"):
        client.delete_job("ended")
    client.report_external_job(build_report("ended", state="cancelled"))
    client.delete_job("ended")
    assert "ended" not in [status.name for status in client.list_jobs()]
    assert not client.report_external_job(build_report("ended")).settings.paused


def test_cancelled_external_job_needs_no_further_reports():
    job = ExternalJob(build_report("ended", state="cancelled").detail, 0.0, None)
    assert job.get_detail(3600.0).status.state == "cancelled"


def test_failed_external_job_needs_no_further_reports():
    job = ExternalJob(build_report("ended", state="failing").detail, 0.0, None)
    assert job.get_detail(3600.0).status.state == "failing"


@pytest.mark.parametrize("state", ["cancelled", "failing"])
def test_rescale_of_an_ended_external_job_does_not_reach_its_next_deployment(client, state):
    client.report_external_job(build_report("redeployed", state=state))
    with pytest.raises(InvalidInputError, match="has ended"):
        client.rescale_job("redeployed", {"output": 4})
    assert client.report_external_job(build_report("redeployed")).manual_parallelism is None


def test_external_report_cannot_inject_metric_labels(client):
    with pytest.raises(InvalidInputError, match="operator name"):
        client.report_external_job(build_report("labels", state_bytes={'a"} 1\n': 1}))
