"""Fixtures for real servers, `async def` tests on uvloop, and the rules for skips and expected failures."""

import inspect
import os

import pytest
import uvloop

from streamscale.cluster.metadata.local_etcd import LocalEtcdCluster
from streamscale.engine.event_time import series_times
from streamscale.storage.factory import open_store
from tests.support.kafka.cluster import KafkaCluster
from tests.support.known_issues import read_known_issue_titles
from tests.support.services import MinioServer, PostgresServer
from tests.support.tiers import is_quick_test
from tests.support.tools import extend_path
from tests.support.workers import WorkerHarness


def pytest_configure():
    extend_path()
    # No test may reach the developer's own S3 account.
    for name in [name for name in os.environ if name.startswith("AWS_")]:
        del os.environ[name]


def pytest_addoption(parser):
    parser.addoption("--quick", action="store_true", help="run only the quick tests that need no server")


def pytest_collection_modifyitems(config, items):
    """Start the longest files first, so that they run beside the others."""
    if config.getoption("--quick"):
        items[:] = filter(is_quick_test, items)
    items.sort(key=lambda item: item.path.parent.name != "expectations")


@pytest.hookimpl(tryfirst=True)
def pytest_pyfunc_call(pyfuncitem):
    if not inspect.iscoroutinefunction(pyfuncitem.obj):
        return None
    arguments = {name: pyfuncitem.funcargs[name] for name in inspect.signature(pyfuncitem.obj).parameters}
    uvloop.run(pyfuncitem.obj(**arguments))
    return True


@pytest.hookimpl(wrapper=True)
def pytest_runtest_makereport(item, call):
    report = yield
    marker = item.get_closest_marker("xfail")
    # pytest.xfail() and run=False end a test before it shows anything, and an error in a fixture is not the bug.
    was_executed = call.when == "call" and not (call.excinfo and call.excinfo.errisinstance(pytest.xfail.Exception))
    if not (marker and was_executed and hasattr(report, "wasxfail")):
        return fail_if_skipped(report)
    if report.wasxfail not in read_known_issue_titles():
        mark_as_failed(report, f"xfail reason {report.wasxfail!r} is not a title in docs/known-issues.md")
    return report


@pytest.hookimpl(wrapper=True)
def pytest_make_collect_report():
    return fail_if_skipped((yield))


def fail_if_skipped(report):
    if report.skipped:
        mark_as_failed(report, f"a skipped test fails the run: {report.longrepr}")
    return report


def mark_as_failed(report, message):
    report.outcome = "failed"
    report.longrepr = message
    vars(report).pop("wasxfail", None)


@pytest.fixture(scope="session")
def etcd_cluster(tmp_path_factory):
    """Shared by all tests. A test that injects faults starts a LocalEtcdCluster of its own."""
    cluster = LocalEtcdCluster(tmp_path_factory.mktemp("etcd"))
    cluster.start()
    yield cluster
    cluster.stop()


@pytest.fixture
def etcd_url(etcd_cluster, tmp_path):
    """An empty namespace."""
    return f"{etcd_cluster.direct_url}/{tmp_path.name}"


@pytest.fixture(scope="session")
def minio_server(tmp_path_factory):
    server = MinioServer(tmp_path_factory.mktemp("minio"))
    server.start()
    yield server
    server.stop()


@pytest.fixture
def s3_url(minio_server, monkeypatch):
    """An empty store. The AWS_* variables point at MinIO during the test."""
    for name, value in minio_server.environment.items():
        monkeypatch.setenv(name, value)
    return minio_server.create_url()


@pytest.fixture
def object_store(tmp_path):
    return open_store(str(tmp_path / "store")).initialize()


@pytest.fixture(scope="session")
def postgres_server():
    server = PostgresServer()
    server.start()
    yield server
    server.remove()


@pytest.fixture
def postgres_dsn(postgres_server):
    """An empty database."""
    return postgres_server.create_database()


@pytest.fixture(scope="module")
def kafka(tmp_path_factory):
    """One broker. A test that injects faults starts a KafkaCluster of its own."""
    with KafkaCluster(tmp_path_factory.mktemp("kafka"), is_secure=True) as cluster:
        yield cluster


@pytest.fixture
def start_workers(tmp_path):
    """Return a function that deploys the job that build_job returns."""
    harnesses = []

    def deploy_job(build_job, parallelism=2, seed=0):
        directory = tmp_path / str(len(harnesses))
        directory.mkdir()
        harnesses.append(harness := WorkerHarness(build_job, directory, seed))
        harness.deploy(harness.build_assignment(parallelism))
        return harness

    yield deploy_job
    for harness in harnesses:
        harness.close()


@pytest.fixture
def immediate_confirmation(monkeypatch):
    """Let a jump in event time at the end of a partition move its watermark at once."""
    monkeypatch.setattr(series_times, "CONFIRMATION_TIMEOUT_S", 0.0)
