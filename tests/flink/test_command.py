import asyncio
import contextlib
import json
import ssl

import pytest
from aiohttp import web
from aiohttp.test_utils import TestServer

from streamscale.cli.main import main
from streamscale.transport.certificates import create_certificates
from streamscale.transport.credentials import CA_FILE_NAME, CERTIFICATE_FILE_NAME, KEY_FILE_NAME
from tests.flink.mock_cluster import JOB_ID, MockCluster, MockVertex
from tests.support.cluster import rescale_and_wait, run_command, start_cluster
from tests.support.flink.autoscaler import run_autoscaler
from tests.support.waiting import wait_until, wait_until_async


def build_cluster():
    return MockCluster([MockVertex("Source: events", 1, 1e-5), MockVertex("work", 12, 0.0028)])


@contextlib.asynccontextmanager
async def serve_cluster(cluster, tls_context=None):
    """Yield the URL of cluster. Each cycle of its job advances its clock."""

    @web.middleware
    async def advance_time(request, handler):
        if request.path == f"/jobs/{JOB_ID}":
            cluster.advance_time(5)
        return await handler(request)

    application = cluster.build_application()
    application.middlewares.append(advance_time)
    server = TestServer(application)
    await server.start_server(ssl=tls_context)
    try:
        yield str(server.make_url("/"))
    finally:
        await server.close()


async def test_advice_is_printed_as_a_table(tmp_path):
    cluster = build_cluster()
    cluster.job_name = "orders\x1b[2J"
    async with serve_cluster(cluster) as url:
        arguments = [f"{url}#/overview", "--duration-s", 4, "--interval-s", 0.3, "--directory", tmp_path]
        result = await asyncio.to_thread(run_command, "flink", *arguments)
    assert (result.returncode, result.stderr, cluster.count_puts()) == (0, "", 0)
    assert "Source-events" in result.stdout
    assert "Slots: 12 held, 4 recommended, which saves 8." in result.stdout
    assert "\x1b" not in result.stdout


async def test_report_replays_a_traffic_file_and_only_reads(tmp_path):
    cluster = build_cluster()
    (tmp_path / "traffic.csv").write_text("time_s,value\n0,3000\n3600,3000\n5400,500\n14400,500\n")
    async with serve_cluster(cluster) as url:
        arguments = [url, "--duration-s", 8, "--interval-s", 1, "--directory", tmp_path]
        arguments += ["--report", tmp_path / "report", "--traffic", tmp_path / "traffic.csv"]
        result = await asyncio.to_thread(run_command, "flink", *arguments)
    assert (result.returncode, {method for method, _ in cluster.requests}) == (0, {"GET"}), result
    report = json.loads((tmp_path / "report/report.json").read_text())
    (job,) = report["jobs"]
    # The mean load is 3.6 slots.
    assert job["slot_count"] == 12
    assert 3.6 < job["mean_slot_count"] < 9
    assert job["rescales_per_day"] * 10 <= job["over_target_s_per_day"]
    assert (report["saved_slot_count"], len(job["exclusion_reasons"])) == (0, 1)
    (scenario_path,) = (tmp_path / "report").glob("*.toml")
    assert main(["simulate", str(scenario_path), "--output", str(tmp_path / "replay")]) == 0
    assert json.loads((tmp_path / "replay/report.json").read_text()) == report


@pytest.mark.parametrize("is_adaptive", [True, False])
async def test_report_counts_only_a_job_that_can_be_rescaled(tmp_path, is_adaptive):
    cluster = build_cluster()
    cluster.scheduler_type = "Adaptive" if is_adaptive else "Default"
    (tmp_path / "traffic.csv").write_text("time_s,value\n0,500\n3600,500\n")
    async with serve_cluster(cluster) as url:
        arguments = [url, "--duration-s", 8, "--interval-s", 1, "--directory", tmp_path, "--freshness-target-s", 60]
        arguments += ["--report", tmp_path, "--traffic", tmp_path / "traffic.csv"]
        result = await asyncio.to_thread(run_command, "flink", *arguments)
    assert ("not counted: Advice only" in result.stdout) != is_adaptive, result
    assert (json.loads((tmp_path / "report.json").read_text())["saved_slot_count"] > 0) == is_adaptive


async def test_mutual_tls_and_authorization_header(tmp_path):
    create_certificates(tmp_path)
    client_pem, authorization_file = tmp_path / "client.pem", tmp_path / "authorization.txt"
    client_pem.write_text((tmp_path / CERTIFICATE_FILE_NAME).read_text() + (tmp_path / KEY_FILE_NAME).read_text())
    authorization_file.write_bytes(b"\xef\xbb\xbfBearer secret\r\n")
    server_context = ssl.create_default_context(ssl.Purpose.CLIENT_AUTH, cafile=tmp_path / CA_FILE_NAME)
    server_context.load_cert_chain(client_pem)
    server_context.verify_mode = ssl.CERT_REQUIRED
    cluster = build_cluster()
    cluster.authorization = "Bearer secret"
    tls_arguments = ["--ca-file", tmp_path / CA_FILE_NAME, "--client-certificate", client_pem]
    async with serve_cluster(cluster, server_context) as url:
        for arguments, expected in (([], "certificate verify failed"), (tls_arguments, "HTTP 401")):
            result = await asyncio.to_thread(run_command, "flink", url, "--directory", tmp_path, *arguments)
            assert result.returncode == 1
            assert expected in result.stderr
        with run_autoscaler(url, tmp_path, *tls_arguments, "--authorization-file", authorization_file) as reader:
            assert await wait_until_async(lambda: reader.get_reports("orders"))


async def test_unresponsive_cluster_does_not_delay_another(tmp_path):
    release, blocked_requests = asyncio.Event(), []

    async def block_request(request):
        blocked_requests.append(request)
        await release.wait()
        return web.Response(status=503)

    application = web.Application()
    application.router.add_get("/{path:.*}", block_request)
    async with TestServer(application) as blocked_server, serve_cluster(build_cluster()) as url:
        with run_autoscaler(str(blocked_server.make_url("")), tmp_path, url) as reader:
            await wait_until_async(lambda: len(reader.get_reports("orders")) >= 3)
        release.set()
    assert len(blocked_requests) == 1


async def test_published_job_is_listed_and_controlled_through_the_api(tmp_path):
    def control_job(url):
        with (
            start_cluster(tmp_path, coordinator_count=0) as local_cluster,
            run_autoscaler(url, local_cluster.directory.root, "--publish") as reader,
        ):
            client = local_cluster.create_client(timeout_s=60)
            (status,) = wait_until(client.list_jobs)
            assert status.backend == "flink"
            client.update_settings(status.name, {"paused": True})
            wait_until(lambda: reader.get_reports("orders")[-1]["detail"]["status"]["autoscaling"] == "paused")
            rescale_and_wait(client, status.name, {"work": 7})
            wait_until(lambda: any(entry.outcome == "committed" for entry in client.get_history(status.name)))

    cluster = build_cluster()
    async with serve_cluster(cluster) as url:
        await asyncio.to_thread(control_job, url)
    assert cluster.restarts == [[1, 7]]


@pytest.mark.parametrize(
    ("arguments", "expected"),
    [
        (["{host}"], "expected http://HOST:PORT"),
        (["http://user:secret@{host}"], "must not contain credentials"),
        (["http://{host}", "--ca-file", "missing.pem"], "--ca-file missing.pem"),
        (["http://{host}", "--client-certificate", "lines.txt"], "--client-certificate lines.txt"),
        (["http://{host}", "--authorization-file", "lines.txt"], "must hold one line"),
        (["http://{host}", "--directory", "lines.txt"], "cannot create"),
        (["http://{host}", "--target-utilization", "2"], "target_utilization"),
    ],
)
async def test_invalid_arguments(arguments, expected, tmp_path, monkeypatch, capsys):
    monkeypatch.chdir(tmp_path)
    (tmp_path / "lines.txt").write_text("Bearer secret\nX-Other: 1\n")
    async with serve_cluster(build_cluster()) as url:
        assert main(["flink", *(argument.format(host=url.removeprefix("http://")) for argument in arguments)]) == 2
    error = capsys.readouterr().err
    assert expected in error
    assert "secret" not in error
