"""`up`, `submit`, `status`, `read` and `cancel`, as a user runs them."""

import json
import signal
import socket
import stat

import psutil

from streamscale.cli.up import _choose_default_port
from streamscale.cluster.processes import ClusterDirectory, list_processes
from tests.support.cluster import COUNTING_JOB_FILE, EventLog, is_alive, run_command, start_command, verify_counts
from tests.support.waiting import wait_until


def read_lines(process, count):
    return [json.loads(process.stdout.readline()) for _ in range(count)]


def test_second_up_resumes_the_job_and_no_process_outlives_either(tmp_path):
    log = EventLog(tmp_path / "events.json")
    log.append_events(1500)
    with start_command(tmp_path, "up", "--port=0") as up:
        assert "running" in up.stdout.readline()
        assert stat.S_IMODE((tmp_path / ".streamscale/credentials/token").stat().st_mode) == 0o600
        duplicate = run_command("up", "--port=0", cwd=tmp_path)
        assert duplicate.returncode == 2 and "already running" in duplicate.stderr
        submitted = run_command("submit", COUNTING_JOB_FILE, "-p", f"log={log.path}", cwd=tmp_path)
        assert submitted.returncode == 0, submitted.stderr
        with start_command(tmp_path, "read", "counter", "--follow") as follower:
            records = read_lines(follower, 1500)
            log.append_events(500)
            verify_counts(records + read_lines(follower, 500), 2000)
        status = json.loads(run_command("status", "--json", cwd=tmp_path).stdout)
        assert [job["name"] for job in status["jobs"]] == ["counter"]
        assert status["cluster"]["node_count"] == 1
        descendants = psutil.Process(up.pid).children(recursive=True)
        up.send_signal(signal.SIGINT)
        assert up.wait() == 0
    assert len(descendants) >= 4
    wait_until(lambda: not any(map(is_alive, descendants)))
    assert "no cluster is running" in run_command("status", cwd=tmp_path).stderr

    log.append_events(1000)
    with start_command(tmp_path, "up", "--port=0") as up:
        assert "running" in up.stdout.readline()
        with start_command(tmp_path, "read", "counter", "--follow") as follower:
            read_lines(follower, 3000)
        output = run_command("read", "counter", cwd=tmp_path).stdout
        verify_counts([json.loads(line) for line in output.splitlines()], 3000)
        descendants = psutil.Process(up.pid).children(recursive=True)
        for process in list_processes(ClusterDirectory(tmp_path / ".streamscale")):
            process.pause()
        up.kill()
    wait_until(lambda: not any(map(is_alive, descendants)))


def test_concurrent_clusters_do_not_both_choose_the_default_port(monkeypatch):
    with socket.create_server(("127.0.0.1", 0)) as server:
        port = server.getsockname()[1]
    monkeypatch.setattr("streamscale.cli.up.DEFAULT_API_PORT", port)
    with socket.socket(socket.AF_UNIX) as first_lock, socket.socket(socket.AF_UNIX) as second_lock:
        assert [_choose_default_port(first_lock), _choose_default_port(second_lock)] == [port, 0]
