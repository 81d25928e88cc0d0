"""Measures what prefetch, minimal movement and lazy restore each gain alone. See journal/live-rescale.md.

Usage: python experiments/rescale_ablation.py VARIANT [options of benchmarks/state/measure_cluster.py]
Each variant edits a temporary copy of the package.
"""

import os
import shutil
import subprocess
import sys
import tempfile
from pathlib import Path

ROOT = Path(__file__).resolve().parents[1]
LAZY_RESTORE = [("cluster/coordinator/transitions.py", "lazy_restore=False", "lazy_restore=True")]
KEEP_LOCAL_STATE = [("cluster/coordinator/recovery/launch.py", "if self._is_restart or ", "if ")]
CONTIGUOUS_RANGES = [
    ("graph/balancing.py", "if previous is None or ", "if True or "),
    ("graph/balancing.py", "(key_group_count) % len(targets)", "(key_group_count) * len(targets) // key_group_count"),
]
UNPACED_COPIES = [("engine/state/background.py", "if not self.is_throttled:", "if True:")]
VARIANTS = {
    "restart": ("restart", []),
    "lazy-restore": ("restart", LAZY_RESTORE),
    "minimal-movement": ("restart", KEEP_LOCAL_STATE),
    "prefetch": ("live", CONTIGUOUS_RANGES),
    "live": ("live", []),
    "live-unpaced": ("live", UNPACED_COPIES),
}

if __name__ == "__main__":
    mode, edits = VARIANTS[sys.argv[1]]
    with tempfile.TemporaryDirectory() as directory:
        package = shutil.copytree(ROOT / "src/streamscale", Path(directory, "streamscale"))
        for file_name, old_text, new_text in edits:
            source = (package / file_name).read_text()
            assert old_text in source, f"{file_name} no longer contains {old_text!r}"
            (package / file_name).write_text(source.replace(old_text, new_text))
        command = [sys.executable, ROOT / "benchmarks/state/measure_cluster.py", "--mode", mode, *sys.argv[2:]]
        subprocess.run(command, env=os.environ | {"PYTHONPATH": directory}, check=True)
