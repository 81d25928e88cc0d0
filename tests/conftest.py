"""Fixtures for real servers, `async def` tests on uvloop, and the rule that a skipped test fails."""

import inspect
import os

import pytest
import uvloop

from streamscale.cluster.metadata.local_etcd import LocalEtcdCluster
from streamscale.storage.factory import open_store
from tests.support.services import MinioServer, PostgresServer
from tests.support.tools import extend_path


def pytest_configure():
    extend_path()
    # No test may reach the developer's own S3 account.
    for name in [name for name in os.environ if name.startswith("AWS_")]:
        del os.environ[name]


def pytest_collection_modifyitems(items):
    """Start the longest files first, so that they run beside the others."""
    items.sort(key=lambda item: item.path.parent.name != "expectations")


@pytest.hookimpl(tryfirst=True)
def pytest_pyfunc_call(pyfuncitem):
    if not inspect.iscoroutinefunction(pyfuncitem.obj):
        return None
    arguments = {name: pyfuncitem.funcargs[name] for name in inspect.signature(pyfuncitem.obj).parameters}
    uvloop.run(pyfuncitem.obj(**arguments))
    return True


@pytest.hookimpl(wrapper=True)
def pytest_runtest_makereport():
    return fail_if_skipped((yield))


@pytest.hookimpl(wrapper=True)
def pytest_make_collect_report():
    return fail_if_skipped((yield))


def fail_if_skipped(report):
    if report.skipped:
        report.outcome = "failed"
        report.longrepr = f"a skipped test fails the run: {report.longrepr}"
        vars(report).pop("wasxfail", None)
    return report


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
