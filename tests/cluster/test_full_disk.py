"""A controller that cannot be restarted at first, and then cannot write its log."""

import errno
import os
import stat
from pathlib import Path

from tests.support.cluster import CountingJob, start_cluster


def test_cluster_outlasts_failing_writes_and_hides_its_store(tmp_path, monkeypatch):
    def fail_write(*_):
        raise OSError(errno.ENOSPC, os.strerror(errno.ENOSPC))

    (tmp_path / "cluster/store").mkdir(mode=0o755, parents=True)
    with start_cluster(tmp_path) as cluster:
        assert stat.S_IMODE((cluster.directory.root / "store").stat().st_mode) == 0o700
        cluster.controllers[0].kill()
        cluster.controllers[0].log_path = Path("/dev/full")  # fails each write with ENOSPC
        with monkeypatch.context() as patch:
            patch.setattr("streamscale.cluster.processes.write_atomically", fail_write)
            cluster.restart_exited_processes()
        assert not cluster.controllers[0].is_running()
        cluster.restart_exited_processes()
        job = CountingJob(cluster)
        job.submit()
        job.log.append_events(100)
        job.verify_output()
