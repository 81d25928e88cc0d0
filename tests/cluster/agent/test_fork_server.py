import fcntl
import os
import resource
import socket
import subprocess
import sys

import msgspec
import psutil

from streamscale.cluster.agent import fork_server
from streamscale.cluster.agent.service import WORKER_MODULE
from streamscale.transport.certificates import create_certificates
from streamscale.transport.credentials import load_credentials


def build_command(descriptor, *config):
    encoded_config = msgspec.json.encode(fork_server.ForkServerConfig(*config)).decode()
    return [sys.executable, "-m", fork_server.__name__, str(descriptor), encoded_config]


def test_control_socket_can_have_a_descriptor_above_the_limit_of_select(tmp_path):
    limits = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (limits[1], limits[1]))
    agent_socket, server_socket = socket.socketpair()
    with agent_socket, server_socket:
        try:
            descriptor = fcntl.fcntl(server_socket, fcntl.F_DUPFD_CLOEXEC, 1024)
        finally:
            resource.setrlimit(resource.RLIMIT_NOFILE, limits)
    with socket.socket(fileno=descriptor):
        command = build_command(descriptor, "json", str(tmp_path), None)
        assert subprocess.run(command, pass_fds=[descriptor]).returncode == 0


def test_preloaded_store_client_and_certificate_start_no_thread_and_no_connection(tmp_path):
    create_certificates(tmp_path / "credentials", ["127.0.0.1"])
    environment = os.environ | {
        "AWS_ENDPOINT_URL": "http://127.0.0.1:1",
        "AWS_ACCESS_KEY_ID": "test",
        "AWS_SECRET_ACCESS_KEY": "test",
        "OPENBLAS_NUM_THREADS": "1",
    }
    agent_socket, server_socket = socket.socketpair()
    worker_sockets, tls = socket.socketpair(), load_credentials(tmp_path / "credentials").tls
    command = build_command(server_socket.fileno(), WORKER_MODULE, "s3://bucket/prefix", tls)
    with subprocess.Popen(command, pass_fds=[server_socket.fileno()], env=environment) as server, agent_socket:
        server_socket.close()
        with worker_sockets[0], worker_sockets[1]:
            socket.send_fds(agent_socket, [b"\0"], [worker_sockets[1].fileno()])
            assert agent_socket.recv(fork_server.PROCESS_NOTICE.size)
            process = psutil.Process(server.pid)
            assert process.num_threads() == 1 and not process.net_connections("inet")
