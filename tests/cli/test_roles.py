"""`controller`, `coordinator` and `agent` as separate commands, with machines started by user commands."""

import shlex
import sys

import psutil
import pytest

from streamscale.cluster.client import ClusterClient
from streamscale.cluster.server_process import allocate_port
from streamscale.transport.credentials import create_credentials
from tests.support.cluster import (
    COUNTING_JOB_FILE,
    EventLog,
    OutputReader,
    is_alive,
    run_command,
    start_command,
    submit_file,
    verify_counts,
)
from tests.support.waiting import wait_until

# A "machine" is an agent process. `timeout` ends it if the test fails before the stop command does.
START_COMMAND = (
    f"timeout 300 {shlex.quote(sys.executable)} -m streamscale agent --data-directory $STREAMSCALE_NODE_ID & "
    "echo $! > $STREAMSCALE_NODE_ID.pid"
)
STOP_COMMAND = "kill $(cat $STREAMSCALE_NODE_ID.pid)"


@pytest.fixture
def credentials(tmp_path, monkeypatch):
    for name in ("metadata", "store", "credentials"):
        monkeypatch.setenv(f"STREAMSCALE_{name.upper()}", str(tmp_path / name))
    return create_credentials(tmp_path / "credentials")


def test_machine_is_started_for_a_job_and_stopped_after_its_cancellation(tmp_path, credentials):
    log, port = EventLog(tmp_path / "events.json"), allocate_port()
    log.append_events(2000)
    url = f"http://127.0.0.1:{port}"
    client = ClusterClient(lambda: [url], credentials, timeout_s=60)
    options = (
        f"--port={port}",
        f"--start-command={START_COMMAND}",
        f"--stop-command={STOP_COMMAND}",
        "--node-startup-s=1",
    )
    with (
        start_command(tmp_path, "controller", *options) as controller,
        start_command(tmp_path, "coordinator") as coordinator,
    ):
        output = OutputReader(client, submit_file(client, COUNTING_JOB_FILE, {"log": str(log.path)}), "output")
        wait_until(lambda: len(output.read_records()) >= 2000)
        verify_counts(output.read_records(), 2000)
        [node] = client.list_nodes()
        machine = psutil.Process(int((tmp_path / f"{node.node_id}.pid").read_text()))
        assert run_command("cancel", "counter", f"--controller={url}").returncode == 0
        wait_until(lambda: not client.list_nodes() and not is_alive(machine))
        for process in (controller, coordinator):
            process.terminate()
            assert process.wait() == 0


@pytest.mark.parametrize(
    ("arguments", "expected"),
    [
        (["controller", "--start-command=true"], "must be given together"),
        (["controller", "--credentials=absent"], "cannot read the cluster credential"),
        (["controller", "--bind-host=0.0.0.0", "--advertise-host=localhost", "--port=0"], "requires TLS"),
        (["coordinator", "--bind-host=0.0.0.0"], "--advertise-host"),
    ],
)
def test_invalid_role_options_exit_with_status_2(tmp_path, credentials, arguments, expected):
    result = run_command(*arguments, cwd=tmp_path)
    assert result.returncode == 2
    assert expected in result.stderr and "Traceback" not in result.stderr
