"""A node's installations, with uv and wheels that are built here."""

import asyncio
from pathlib import Path
from types import SimpleNamespace

import pytest

from streamscale.cluster.agent import packages
from streamscale.cluster.agent.packages import NodePackages
from streamscale.cluster.agent_calls import CheckPackages, Reply
from streamscale.cluster.records import encode_program
from streamscale.protocol.worker import JobProgram
from streamscale.submission.requirements import LOCK_FILE_NAME, compute_lock_digest
from tests.support.waiting import wait_until_async
from tests.support.wheels import write_wheel


@pytest.fixture
def build_lock(tmp_path, monkeypatch):
    monkeypatch.setenv("UV_OFFLINE", "1")
    for version in ("1.0", "2.0", "3.0"):
        write_wheel(tmp_path / "wheels", "rates", version)
    return lambda requirement: f"--no-index\n--find-links {tmp_path / 'wheels'}\n{requirement}\n".encode()


def build_program(lock):
    return JobProgram("job.py", "", files={LOCK_FILE_NAME: lock})


def list_versions(directory):
    return sorted(path.name.split("-")[1][:3] for path in directory.glob("streamscale-packages/*/*/rates-*.dist-info"))


async def wait_for_reply(node, call):
    while (reply := await node.check_packages(call)).is_installing:
        await asyncio.sleep(0.01)
    return reply


async def test_installation_outlasts_the_calls_that_poll_it(tmp_path, build_lock, monkeypatch):
    monkeypatch.setattr(packages, "MAX_CALL_DURATION_S", 0.001)
    node, call = NodePackages(tmp_path, None), CheckPackages(build_lock("rates==1.0"), ["rates", "numpy", "absent"])
    assert (await node.check_packages(call)).is_installing
    assert await wait_for_reply(node, call) == Reply(missing_modules=["absent"])


async def test_wrong_hash_installs_nothing(tmp_path, build_lock):
    call = CheckPackages(build_lock(f"rates==1.0 --hash=sha256:{'0' * 64}"), [])
    assert "Hash mismatch" in (await wait_for_reply(NodePackages(tmp_path, None), call)).error
    assert [path.name for path in tmp_path.glob("streamscale-packages/*/*")] == ["uv-cache"]


async def test_only_packages_without_a_job_and_a_worker_are_removed(tmp_path, build_lock, monkeypatch):
    monkeypatch.setattr(packages, "RETRY_INTERVAL_S", 0.05)
    (earlier_boot := tmp_path / "streamscale-packages/earlier-boot").mkdir(parents=True)
    announced, running, unused = (build_lock(f"rates=={version}") for version in ("1.0", "2.0", "3.0"))
    reference, content = encode_program(build_program(announced))
    node = NodePackages(tmp_path, SimpleNamespace(get={reference.path: content}.get))
    installer = asyncio.create_task(node.run_installer())
    node.set_programs({compute_lock_digest(announced): reference.path})
    await wait_for_reply(node, CheckPackages(unused, []))
    async with node.use_packages(build_program(running)) as directory:
        await wait_until_async(lambda: list_versions(tmp_path) == ["1.0", "2.0", "3.0"])
        monkeypatch.setattr(packages, "UNUSED_TIMEOUT_S", 0.01)
        await wait_until_async(lambda: list_versions(tmp_path) == ["1.0", "2.0"])
        assert Path(directory, "rates.py").read_text() == "VERSION = '2.0'"
    await wait_until_async(lambda: list_versions(tmp_path) == ["1.0"])
    assert not earlier_boot.exists()
    installer.cancel()
