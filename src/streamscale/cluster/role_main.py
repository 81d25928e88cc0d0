"""Entry point of a local cluster's role processes: role_main CLUSTER_DIRECTORY NAME PID_FILE_DESCRIPTOR."""

import contextlib
import os
import select
import signal
import sys
from pathlib import Path

from streamscale.cluster.processes import ClusterDirectory, load_process


def fork_watchdog(owner_fifo: Path, pid_descriptor: int) -> None:
    """Fork a process that kills this process group when the cluster's owner exits.

    It is outside the group, so it also works while the group is stopped by SIGSTOP.
    """
    group_id = os.getpid()
    owner_descriptor = os.open(owner_fifo, os.O_RDONLY | os.O_NONBLOCK)
    with contextlib.suppress(BlockingIOError):
        os.read(owner_descriptor, 1)
        sys.exit("the cluster's owner has exited")
    role_read_descriptor, role_write_descriptor = os.pipe()
    if os.fork():
        os.close(owner_descriptor)
        os.close(role_read_descriptor)
        return
    try:
        os.setpgid(0, 0)
        os.close(pid_descriptor)
        os.close(role_write_descriptor)
        select.select([owner_descriptor, role_read_descriptor], [], [])
        os.killpg(group_id, signal.SIGKILL)
    finally:
        os._exit(0)


def main() -> None:
    directory, name, pid_descriptor = ClusterDirectory(Path(sys.argv[1])), sys.argv[2], int(sys.argv[3])
    os.set_inheritable(pid_descriptor, False)
    fork_watchdog(directory.owner_fifo, pid_descriptor)
    os.write(pid_descriptor, str(os.getpid()).encode())
    # Imported after the fork, so that the watchdog stays small.
    from streamscale.cluster.roles import run_role

    if process := load_process(directory, name):
        run_role(process.spec.config, process.spec.start_time_s)


if __name__ == "__main__":
    main()
