"""Runs a standalone Flink cluster on loopback, for tests and benchmarks."""

import json
import os
import re
import shutil
import subprocess
import time
import urllib.error
import urllib.request
from pathlib import Path

from streamscale.cluster.server_process import allocate_port
from tests.support.flink.installation import FLINK_VERSION, JOB_SOURCE_DIRECTORY, compile_jobs, install_flink
from tests.support.waiting import wait_until

BASE_CONFIG = {
    "jobmanager.rpc.address": "127.0.0.1",
    "jobmanager.bind-host": "127.0.0.1",
    "taskmanager.host": "127.0.0.1",
    "taskmanager.bind-host": "127.0.0.1",
    "rest.address": "127.0.0.1",
    "rest.bind-address": "127.0.0.1",
    "jobmanager.memory.process.size": "1600m",
    "taskmanager.memory.process.size": "2500m",
    "taskmanager.numberOfTaskSlots": 1,
    "jobmanager.scheduler": "adaptive",
    "execution.checkpointing.interval": "1s",
    "restart-strategy.type": "fixed-delay",
    "restart-strategy.fixed-delay.attempts": 1000,
    "restart-strategy.fixed-delay.delay": "0s",
    "jobmanager.adaptive-scheduler.executing.cooldown-after-rescaling": "0s",
    "jobmanager.adaptive-scheduler.executing.resource-stabilization-timeout": "0s",
    "jobmanager.adaptive-scheduler.submission.resource-stabilization-timeout": "0s",
    "metrics.fetcher.update-interval": "500ms",
    "web.refresh-interval": "200ms",
    "rest.cache.checkpoint-statistics.timeout": "200ms",
}
# For PipelineJob: little CPU time, and network buffers that hold few of its small, slow records.
PIPELINE_CONFIG = {
    "env.java.default-opts.all": "-XX:TieredStopAtLevel=1 -XX:+UseSerialGC",
    "state.backend.type": "hashmap",
    "execution.checkpointing.interval": "2s",
    "taskmanager.memory.segment-size": "4kb",
    "taskmanager.memory.managed.size": "16m",
    "jobmanager.adaptive-scheduler.executing.resource-stabilization-timeout": "10s",
    "jobmanager.adaptive-scheduler.submission.resource-stabilization-timeout": "10s",
}


class Traffic:
    """Sets the arrival rate of a WallClockSource through its traffic file."""

    def __init__(self, path: Path, backlog: int = 0):
        self.path = path.resolve()
        self._start_s = time.time()
        self._event_count = backlog
        self._rate = 0
        self.set_rate(0)

    def get_arrived_count(self) -> float:
        return self._event_count + (time.time() - self._start_s) * self._rate

    def set_rate(self, rate: float) -> None:
        self._event_count, self._start_s, self._rate = self.get_arrived_count(), time.time(), round(rate)
        temporary_path = self.path.with_suffix(".tmp")
        temporary_path.write_text(f"{round(self._start_s * 1000)} {round(self._event_count)} {self._rate}")
        temporary_path.replace(self.path)

    def add_backlog(self, event_count: int) -> None:
        self._event_count += event_count
        self.set_rate(self._rate)


class FlinkCluster:
    """A context manager. On exit it kills its processes and deletes their state; the logs stay in directory."""

    def __init__(
        self, directory: Path, taskmanager_count: int, config: dict, source_directories=(), version=FLINK_VERSION
    ):
        self._home = install_flink(version)
        self.directory = directory.resolve()
        self.processes: dict[str, subprocess.Popen] = {}
        self._taskmanager_count = taskmanager_count
        self._source_directories = [JOB_SOURCE_DIRECTORY, *source_directories]
        rest_port = allocate_port()
        self.url = f"http://127.0.0.1:{rest_port}"
        self._config = {
            **BASE_CONFIG,
            "rest.port": rest_port,
            "jobmanager.rpc.port": allocate_port(),
            "io.tmp.dirs": self.directory / "data",
            "web.tmpdir": self.directory / "data",
            "web.upload.dir": self.directory / "data",
            "env.pid.dir": self.directory,
            "execution.checkpointing.dir": (self.directory / "data/checkpoints").as_uri(),
            **config,
        }

    def __enter__(self):
        self._write_config()
        try:
            self._start_process("jobmanager", "jobmanager.sh")
            for _ in range(self._taskmanager_count):
                self.start_taskmanager()
            compile_jobs(self._source_directories, self.directory / "data/flink-web-upload/jobs.jar", self._home)
            self.wait_for_taskmanagers()
        except BaseException:
            self.__exit__()
            raise
        return self

    def __exit__(self, *exception):
        for process in self.processes.values():
            process.kill()
            process.wait()
        shutil.rmtree(self.directory / "data", ignore_errors=True)

    def send_request(self, method: str, path: str, body=None):
        data = None if body is None else json.dumps(body).encode()
        request = urllib.request.Request(self.url + path, data, {"Content-Type": "application/json"}, method=method)
        with urllib.request.urlopen(request, timeout=120) as response:
            return json.load(response)

    def get_json(self, path: str):
        while True:
            try:
                return self.send_request("GET", path)
            except urllib.error.HTTPError as error:
                # On an overloaded machine, Flink cancels some requests for a job's graph.
                if b"CancellationException" not in error.read():
                    raise

    def start_taskmanager(self) -> None:
        name = f"taskmanager-{len(self.processes)}"
        self._start_process(name, "taskmanager.sh", "-D", f"taskmanager.resource-id={name}")

    def wait_for_taskmanagers(self) -> None:
        def are_registered():
            try:
                return self.get_json("/overview")["taskmanagers"] == self._taskmanager_count
            except OSError:
                return False

        wait_until(are_registered, timeout_s=180, interval_s=0.5)

    def submit_job(self, class_name: str, *arguments) -> str:
        """Return the job ID once all subtasks are running."""
        body = {"entryClass": class_name, "programArgsList": [str(argument) for argument in arguments]}
        job_id = self.send_request("POST", "/jars/jobs.jar/run", body)["jobid"]

        def is_running():
            vertices = self.get_json(f"/jobs/{job_id}")["vertices"]
            return vertices and all(vertex["tasks"]["RUNNING"] == vertex["parallelism"] for vertex in vertices)

        wait_until(is_running, timeout_s=120, interval_s=0.5)
        return job_id

    def get_vertex(self, job_id: str, name: str) -> dict:
        return next(vertex for vertex in self.get_json(f"/jobs/{job_id}")["vertices"] if name in vertex["name"])

    def get_metric_sum(self, job_id: str, vertex_id: str, name: str) -> float | None:
        metrics = self.get_json(f"/jobs/{job_id}/vertices/{vertex_id}/subtasks/metrics?get={name}")
        return metrics[0]["sum"] if metrics else None

    def set_parallelism(self, job_id: str, vertex_id: str, parallelism: int) -> None:
        path = f"/jobs/{job_id}/resource-requirements"
        bounds = {"parallelism": {"lowerBound": parallelism, "upperBound": parallelism}}
        self.send_request("PUT", path, {**self.get_json(path), vertex_id: bounds})

    def _write_config(self) -> None:
        for subdirectory in ("conf", "log", "data/flink-web-upload"):
            (self.directory / subdirectory).mkdir(parents=True)
        for path in (self._home / "conf").glob("log4j*"):
            shutil.copy(path, self.directory / "conf")
        # Java 17 requires the --add-opens and --add-exports options of the distributed config.yaml.
        java_options = " ".join(re.findall(r"--add-\w+=\S+", (self._home / "conf/config.yaml").read_text()))
        config = {"env.java.opts.all": java_options, **self._config}
        (self.directory / "conf/config.yaml").write_text("".join(f"{key}: {value}\n" for key, value in config.items()))

    def _start_process(self, name: str, script: str, *arguments: str) -> None:
        environment = {
            **os.environ,
            "FLINK_HOME": str(self._home),
            "FLINK_PLUGINS_DIR": str(self._home / "plugins"),
            "FLINK_CONF_DIR": str(self.directory / "conf"),
            "FLINK_LOG_DIR": str(self.directory / "log"),
        }
        # The script replaces itself with the JVM, so the process ID is the JVM's.
        command = [self._home / "bin" / script, "start-foreground", *arguments]
        with open(self.directory / f"{name}.out", "w") as output:
            self.processes[name] = subprocess.Popen(command, env=environment, stdout=output, stderr=output)
