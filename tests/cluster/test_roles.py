import subprocess
import sys


def test_role_sets_its_thread_limits_before_numpy_is_imported():
    """With a thread pool, a dot product of one array per key group stalls a coordinator on a busy machine."""
    code = "import sys, streamscale.cli.main, streamscale.cluster.roles; print('numpy' in sys.modules)"
    assert subprocess.check_output([sys.executable, "-c", code], text=True) == "False\n"
