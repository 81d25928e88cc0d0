"""Runs a command, and shows what its processes wait for in the kernel. See journal/uncached-state.md.

python experiments/trace_disk_waits.py COMMAND...

Each line covers two seconds in which main threads waited longest: the disk's MB/s read and written, its reads per
second, the dirty MB, and the seconds that main threads and other threads spent in each uninterruptible wait.
"""

import subprocess
import sys
import time
from collections import Counter
from contextlib import suppress
from pathlib import Path

import psutil

SAMPLE_INTERVAL_S = 0.1
LINE_COUNT = 6


def sample_waits(processes, waits):
    for process in processes:
        with suppress(OSError):
            for task in Path(f"/proc/{process.pid}/task").iterdir():
                if (task / "stat").read_text().rpartition(") ")[2].startswith("D"):
                    waits[task.name == str(process.pid)][(task / "wchan").read_text()[:18]] += SAMPLE_INTERVAL_S


def format_waits(waits):
    return " ".join(f"{name}={wait_s:.1f}" for name, wait_s in waits.most_common(2))


def main():
    command, start_s, lines = subprocess.Popen(sys.argv[1:]), time.monotonic(), []
    while command.poll() is None:
        processes, waits = psutil.Process().children(recursive=True), {True: Counter(), False: Counter()}
        before, interval_start_s = psutil.disk_io_counters(), time.monotonic()
        while time.monotonic() < interval_start_s + 2:
            sample_waits(processes, waits)
            time.sleep(SAMPLE_INTERVAL_S)
        after = psutil.disk_io_counters()
        read_mb_s = (after.read_bytes - before.read_bytes) / 2e6
        written_mb_s = (after.write_bytes - before.write_bytes) / 2e6
        read_count = after.read_count - before.read_count
        dirty_kb = int(Path("/proc/meminfo").read_text().partition("Dirty:")[2].split()[0])
        text = (
            f"{interval_start_s - start_s:.0f}s r{read_mb_s:.0f} w{written_mb_s:.0f} "
            f"n{read_count // 2} d{dirty_kb // 1000} "
            f"{format_waits(waits[True])} | {format_waits(waits[False])}"
        )
        lines.append((waits[True].total() * (read_mb_s + written_mb_s > 20), interval_start_s, text))
    print(*(text for _, _, text in sorted(sorted(lines)[-LINE_COUNT:], key=lambda line: line[1])), sep="\n")


if __name__ == "__main__":
    main()
