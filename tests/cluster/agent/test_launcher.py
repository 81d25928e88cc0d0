import os
from unittest.mock import Mock

from streamscale.cluster.agent.launcher import WorkerLauncher


def test_budget_file_does_not_need_memfd_create_in_os(tmp_path, monkeypatch):
    monkeypatch.delattr(os, "memfd_create", raising=False)
    path = WorkerLauncher(Mock(), Mock(), Mock(), Mock(), tmp_path, Mock())._budget_path
    descriptor = int(os.path.basename(path))
    assert os.readlink(path).startswith("/memfd:slot-budget")
    assert not os.get_inheritable(descriptor)
    os.close(descriptor)
