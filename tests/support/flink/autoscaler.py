"""Runs `streamscale flink --apply` as a process and reads its reports."""

import contextlib
import json
import subprocess
import sys
from pathlib import Path


class ReportReader:
    def __init__(self, process: subprocess.Popen, path: Path):
        self._process = process
        self._path = path
        self._reports: list[dict] = []

    def get_reports(self, job_name: str) -> list[dict]:
        assert self._process.poll() is None, f"streamscale flink exited with status {self._process.returncode}"
        complete_lines = self._path.read_bytes().split(b"\n")[:-1]
        self._reports += map(json.loads, complete_lines[len(self._reports) :])
        return [report for report in self._reports if report["job_name"] == job_name and report["detail"]]

    def get_rescales(self, job_name: str) -> list[dict]:
        entries = (entry for report in self.get_reports(job_name) for entry in report["history"])
        return [entry for entry in entries if entry["outcome"] == "committed"]


@contextlib.contextmanager
def run_autoscaler(url: str, directory: Path, *arguments: str):
    command = [sys.executable, "-m", "streamscale", "flink", url, *arguments, "--apply", "--json", "--interval-s", "1"]
    path = directory / "reports.jsonl"
    with path.open("w") as output:
        process = subprocess.Popen([*command, "--directory", directory], stdout=output)
    try:
        yield ReportReader(process, path)
    finally:
        process.kill()
        process.wait()
