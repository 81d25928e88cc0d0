"""Jobs with their own packages on a running cluster. The wheels are built here, and no index is used."""

import os
import zipfile
from importlib import metadata

import pytest

from streamscale.cluster.config import NodeSize
from tests.support.cluster import OutputReader, rescale_and_wait, run_command, start_cluster, wait_for_state
from tests.support.fleets import FleetDirectory
from tests.support.waiting import wait_until
from tests.support.wheels import write_wheel

USE_RATES = "\nimport rates\ncontext.parameters = {**context.parameters, 'label': rates.VERSION}\n"


def write_lock(path, requirement):
    path.write_text(f"--no-index\n--find-links ${{WHEELS}}\n{requirement}\n")
    return path.name


@pytest.fixture
def fleet(tmp_path, monkeypatch):
    """The client and the nodes have separate wheel directories. Only the client has version 3.0."""
    for version in ("1.0", "2.0"):
        write_wheel(tmp_path / "node-wheels", "rates", version)
    for version in ("1.0", "2.0", "3.0"):
        write_wheel(tmp_path / "client-wheels", "rates", version)
    monkeypatch.setenv("XDG_CACHE_HOME", str(tmp_path / "cache"))
    monkeypatch.setenv("WHEELS", str(tmp_path / "client-wheels"))
    monkeypatch.setenv("UV_OFFLINE", "1")
    environment = {"WHEELS": str(tmp_path / "node-wheels")}
    with start_cluster(tmp_path, environment=environment, min_nodes=2, node_size=NodeSize(slot_count=1)) as cluster:
        wait_until(lambda: [node.state for node in cluster.create_client().list_nodes()] == ["ready"] * 2)
        yield FleetDirectory(cluster, tmp_path / "fleet")


def add_job(fleet, name, code, requirement=None):
    job = fleet.add_job(name, paused=True)
    with (fleet.path / f"{name}.py").open("a") as file:
        file.write(code)
    if requirement:
        fleet.tables[name]["requirements"] = write_lock(fleet.path / f"{name}.lock", requirement)
    return job


def read_next_label(job):
    wait_until(lambda: not job.client.list_versions(job.name)[-1].is_pending)
    job.log.append_events(1000)
    job.verify_output()
    return job.output.read_records()[-1]["label"]


def count_installations(agent):
    return agent.log_path.read_text().count("packages installed")


def test_jobs_keep_their_versions_through_a_rescale_a_crash_a_failed_upgrade_and_a_rollback(fleet):
    first, second = (add_job(fleet, name, USE_RATES, "rates==1.0") for name in ("first", "second"))
    third = add_job(fleet, "third", USE_RATES, "rates==2.0")
    fleet.apply_fleet()
    assert [read_next_label(job) for job in (first, second, third)] == ["1.0", "1.0", "2.0"]
    assert fleet.apply_fleet() == {}
    agents = list(fleet.cluster.get_agents().values())
    rescale_and_wait(fleet.client, "first", {"count": 2})
    agents[0].kill()
    assert read_next_label(first) == "1.0"
    assert count_installations(agents[1]) == 2
    # The replacement installs both lock files, whether or not it gets a worker.
    known_names = {agent.name for agent in agents}
    [agent, *_] = wait_until(
        lambda: [each for name, each in fleet.cluster.get_agents().items() if name not in known_names]
    )
    wait_until(lambda: agent.log_path.exists() and count_installations(agent) == 2)

    write_lock(fleet.path / "first.lock", "rates==3.0")
    result = fleet.run_apply()
    assert result.returncode == 2 and 'jobs."first": node ' in result.stderr and "rates==3.0" in result.stderr
    write_lock(fleet.path / "first.lock", "rates==4.0")
    assert 'jobs."first".requirements: uv cannot install' in fleet.run_apply().stderr
    assert fleet.client.get_job("first").version == 1 and read_next_label(first) == "1.0"

    write_lock(fleet.path / "first.lock", "rates==2.0")
    assert fleet.apply_fleet() == {"first": "upgrade"}
    assert read_next_label(first) == "2.0"
    run_command("rollback", "first", "--directory", fleet.cluster.directory.root, check=True)
    assert read_next_label(first) == "1.0"
    state = run_command("state", "first", "count", "--key=0", "--directory", fleet.cluster.directory.root)
    assert '"count":5' in state.stdout


def test_submit_keeps_the_requirements_and_refuses_a_missing_import(fleet, tmp_path):
    job = add_job(fleet, "counter", USE_RATES, "rates==1.0")

    def submit_job(*options, **environment):
        arguments = ("counter.py", f"-plog={job.log.path}", "--directory", fleet.cluster.directory.root, *options)
        return run_command("submit", *arguments, cwd=fleet.path, env=os.environ | environment)

    assert "No module named 'rates'" in submit_job().stderr
    (installed := tmp_path / "client-only").mkdir()
    zipfile.ZipFile(tmp_path / "client-wheels/rates-3.0-py3-none-any.whl").extractall(installed)
    python_path = os.pathsep.join(filter(None, [str(installed), os.environ.get("PYTHONPATH")]))
    assert "the job imports rates, which node " in submit_job(PYTHONPATH=python_path).stderr
    assert not fleet.client.list_jobs()

    assert submit_job("--requirements=counter.lock").returncode == 0
    job.output = OutputReader(fleet.client, "counter", "output")
    assert submit_job("-pcost_us=1").returncode == 0
    assert read_next_label(job) == "1.0"
    assert "No module named 'rates'" in submit_job("--requirements=").stderr

    with (fleet.path / "counter.py").open("a") as file:
        file.write("def predict():\n    import absent_model\n")
    assert "the job imports absent_model, which node " in submit_job().stderr
    assert submit_job("--exclude=absent_model").returncode == 0


def test_job_gets_its_own_version_of_a_package_that_the_engine_uses(fleet, tmp_path):
    files = {str(path): path.read_binary() for path in metadata.files("structlog") if path.suffix == ".py"}
    files["structlog/__init__.py"] += b"\nLABEL = 'own'\n"
    for directory in ("node-wheels", "client-wheels"):
        for version in ("99.0", "1.0"):
            write_wheel(tmp_path / directory, "structlog", version, files)
    code = "\nimport structlog\ncontext.parameters = {**context.parameters, 'label': structlog.LABEL}\n"
    job = add_job(fleet, "counter", code, "structlog==1.0")
    assert "structlog>=" in fleet.run_apply().stderr
    write_lock(fleet.path / "counter.lock", "structlog==99.0")
    fleet.apply_fleet()
    wait_for_state(fleet.client, "counter")
    assert read_next_label(job) == "own"
    result = run_command(
        "submit", "counter.py", "-pcost_us=1", "--directory", fleet.cluster.directory.root, cwd=fleet.path
    )
    assert result.returncode == 0, result.stderr
    assert read_next_label(job) == "own"
