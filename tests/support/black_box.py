"""A cluster for tests that use only the CLI, the HTTP API and the documented job API."""

import contextlib
import itertools
import json
import os
import re
import subprocess
import sys
import textwrap
import threading
import time
import urllib.request

EXECUTABLE = os.path.join(os.path.dirname(sys.executable), "streamscale")
JOB_HEADER = """\
import os
import time
from streamscale import Job, get_context
from streamscale.connectors import JsonLinesSink, JsonLinesSource
job = Job("case")
"""
FAILURE_STATES = ("failing", "failed", "stalled")
# Three default checkpoint intervals, in which duplicate output would be committed.
EXTRA_OUTPUT_TIMEOUT_S = 3


class Cluster:
    """Runs `streamscale up` in `directory` with one job, named "case". Paths are relative to `directory`."""

    def __init__(self, directory):
        self.directory = directory
        self.data_directory = directory / ".streamscale"
        self.input_directory = directory / "input"
        self.input_directory.mkdir()
        self.environment = {name: value for name, value in os.environ.items() if not name.startswith("STREAMSCALE_")}
        self._executable = EXECUTABLE
        self._cleanups = contextlib.ExitStack()
        self._process = None

    def start(self, *options):
        """Start or resume the cluster on a free port, and wait until its API responds."""
        self._process = self.start_command("up", "--port", "0", "--max-nodes", "4", *options)
        log_path = self.directory / "up.stdout"

        def find_url():
            if self._process.poll() is not None:
                raise RuntimeError(f"`up` exited: {(self.directory / 'up.stderr').read_text()}")
            return re.search(r"http://[\w.]+:\d+", log_path.read_text())

        match = self.wait_until(find_url, timeout_s=60, interval_s=0.1)
        if not match:
            raise TimeoutError("`up` printed no dashboard URL within 60 s")
        self._url = match.group()
        self._viewer_token = self.run_command("dashboard", "--token").stdout.strip()
        self.run_command("status")

    def stop(self):
        """Stop `up`, whose exit stops every other process of the cluster."""
        if self._process is not None and self._process.poll() is None:
            self._process.terminate()
            try:
                self._process.wait(20)
            except subprocess.TimeoutExpired:
                self._process.kill()
                self._process.wait()

    def close(self):
        """Stop the cluster, the background commands and the producers."""
        with self._cleanups:
            self.stop()

    def start_command(self, command, *arguments):
        """Start a background command that writes to the files COMMAND.stdout and COMMAND.stderr."""
        with (
            open(self.directory / f"{command}.stdout", "w") as stdout,
            open(self.directory / f"{command}.stderr", "w") as stderr,
        ):
            process = subprocess.Popen(
                [self._executable, command, *arguments],
                cwd=self.directory,
                env=self.environment,
                stdin=subprocess.DEVNULL,
                stdout=stdout,
                stderr=stderr,
                umask=0o022,
            )
        self._cleanups.callback(process.wait)
        self._cleanups.callback(process.kill)
        return process

    def run_command(self, *arguments, check=True):
        result = subprocess.run(
            [self._executable, *arguments],
            cwd=self.directory,
            env=self.environment,
            capture_output=True,
            text=True,
            timeout=60,
        )
        if check and result.returncode:
            raise RuntimeError(f"`{' '.join(arguments)}` exited with {result.returncode}: {result.stderr}")
        return result

    def submit_job(self, code, *options, check=True):
        """Submit JOB_HEADER followed by `code`."""
        (self.directory / "job.py").write_text(JOB_HEADER + textwrap.dedent(code))
        return self.run_command("submit", "job.py", *options, check=check)

    def rescale_operators(self, **parallelism):
        """Pause autoscaling, and wait until each operator in `parallelism` is rescaled to its subtask count."""
        self.run_command("pause", "case")
        self.run_command("rescale", "case", *(f"{operator}={count}" for operator, count in parallelism.items()))

        def is_rescaled():
            job = self.get_job()
            return parallelism.items() <= job["parallelism"].items() and job["status"]["state"] == "running"

        if not self.wait_until(is_rescaled):
            raise TimeoutError(f"the job did not reach parallelism {parallelism}; {self.format_status()}")

    def append_records(self, records, path="input/events.jsonl"):
        (self.directory / path).parent.mkdir(exist_ok=True)
        with open(self.directory / path, "a") as file:
            file.write("".join(json.dumps(record) + "\n" for record in records))

    def start_producer(self, build_records, interval_s, path="input/events.jsonl"):
        """Append build_records(step) to `path` every `interval_s`. Return a function that stops the producer."""
        stop_event = threading.Event()

        def produce_records():
            start_s = time.monotonic()
            for step in itertools.count():
                self.append_records(build_records(step), path)
                if stop_event.wait(max(0, start_s + (step + 1) * interval_s - time.monotonic())):
                    return

        def stop_producer():
            stop_event.set()
            thread.join()

        thread = threading.Thread(target=produce_records, daemon=True)
        thread.start()
        self._cleanups.callback(stop_producer)
        return stop_producer

    def rotate_input(self):
        """Rename events.jsonl.N to events.jsonl.N+1 and events.jsonl to events.jsonl.1, as logrotate does."""
        for index in range(len(list(self.input_directory.glob("events.jsonl.*"))), -1, -1):
            name = f"events.jsonl.{index}" if index else "events.jsonl"
            (self.input_directory / name).rename(self.input_directory / f"events.jsonl.{index + 1}")

    def read_output(self, *options):
        return [json.loads(line) for line in self.run_command("read", "case", *options).stdout.splitlines()]

    def fetch_text(self, path):
        """Return the body of GET `path`, requested with the viewer token."""
        request = urllib.request.Request(self._url + path, headers={"Authorization": f"Bearer {self._viewer_token}"})
        with urllib.request.build_opener(urllib.request.ProxyHandler({})).open(request, timeout=20) as response:
            return response.read().decode()

    def get_job(self):
        return json.loads(self.fetch_text("/api/v1/jobs/case"))

    def get_status(self):
        return self.get_job()["status"]

    def format_status(self):
        status = self.get_status()
        return f"state={status['state']!r}, reason={self.extract_message(status['reason'])[:300]!r}"

    def extract_message(self, text):
        """Remove traceback frames and `directory` from `text`: job code and test names could match a cause."""
        return re.sub(r'(?m)^  File ".*\n(    .*\n)*', "", text).replace(str(self.directory), ".")

    def has_failure(self, cause):
        """Return whether the job is failing or stalled with a reason that matches the regular expression `cause`."""
        status = self.get_status()
        message = self.extract_message(status["reason"])
        return status["state"] in FAILURE_STATES and bool(re.search(cause, message, re.IGNORECASE))

    @staticmethod
    def wait_until(predicate, timeout_s=30, interval_s=0.5):
        """Return the first true result of predicate(), or its last result after `timeout_s`."""
        deadline_s = time.monotonic() + timeout_s
        while not (result := predicate()) and time.monotonic() < deadline_s:
            time.sleep(interval_s)
        return result

    def wait_for_output(self, record_count, *options, timeout_s=30):
        """Wait for `record_count` records in a test's setup. A timeout raises TimeoutError, not AssertionError."""
        if not self.wait_until(lambda: len(self.read_output(*options)) >= record_count, timeout_s):
            raise TimeoutError(f"fewer than {record_count} records after {timeout_s} s; {self.format_status()}")

    def assert_output(self, expected, *, ordered=True, or_failure=None, timeout_s=20):
        """Assert that the committed output equals `expected`.

        With `or_failure`, also accept a prefix of `expected` if has_failure(or_failure) is true.
        """
        __tracebackhide__ = True

        def has_accepted_failure():
            return or_failure is not None and self.has_failure(or_failure)

        self.wait_until(
            lambda: has_accepted_failure() or len(self.read_output()) >= len(expected), timeout_s, timeout_s / 30
        )
        time.sleep(EXTRA_OUTPUT_TIMEOUT_S)
        actual = self.read_output() if ordered else sorted(self.read_output())
        if actual == expected:
            return
        # The state of a failing job can be `starting` during a restart, so poll it.
        if or_failure and actual == expected[: len(actual)] and self.wait_until(has_accepted_failure, 3):
            return
        index = next(i for i in itertools.count() if actual[i : i + 1] != expected[i : i + 1])
        start = index if index >= 8 else 0
        alternative = f" or a failure that matches {or_failure!r}" if or_failure else ""
        raise AssertionError(
            f"expected {len(expected)} records{alternative}, got {len(actual)}; from index {start}: "
            f"expected {expected[start : start + 8]}, got {actual[start : start + 8]}; {self.format_status()}"
        )
