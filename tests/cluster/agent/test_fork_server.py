import fcntl
import resource
import socket
import subprocess
import sys

from streamscale.cluster.agent import fork_server


def test_control_socket_can_have_a_descriptor_above_the_limit_of_select():
    limits = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (limits[1], limits[1]))
    agent_socket, server_socket = socket.socketpair()
    with agent_socket, server_socket:
        try:
            descriptor = fcntl.fcntl(server_socket, fcntl.F_DUPFD_CLOEXEC, 1024)
        finally:
            resource.setrlimit(resource.RLIMIT_NOFILE, limits)
    with socket.socket(fileno=descriptor):
        command = [sys.executable, "-m", fork_server.__name__, str(descriptor), "json"]
        assert subprocess.run(command, pass_fds=[descriptor]).returncode == 0
