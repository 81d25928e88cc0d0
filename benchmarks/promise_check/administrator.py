"""A user who keeps rescaling, reconfiguring, upgrading, rolling back and cancelling jobs, and draining nodes."""

import random
import re
import subprocess
import sys
import time
from contextlib import suppress
from functools import partial

from benchmarks.promise_check.recording import Request
from benchmarks.promise_check.workload import ACCOUNT_COUNT, JOBS, MAX_PARALLELISM
from streamscale.cluster.api import RollbackRequest
from streamscale.cluster.records import get_bounds
from streamscale.errors import ClusterUnavailableError, InvalidInputError
from tests.support.cluster import submit_file

JOB_WEIGHTS = {
    "pipeline": 8,
    "ledger": 5,
    "catalog": 5,
    "large": 3,
    "relay": 3,
    "archive": 3,
    "small-0": 2,
    "small-1": 1,
}
REWIND_COMMAND = re.compile(r"`streamscale (repair-sink \S+ \S+ --rewind \S+)`")


class Administrator:
    def __init__(self, deployment, recording, seed):
        self.job_names = [name for name in JOB_WEIGHTS if deployment.kafka or name != "relay"]
        self._deployment = deployment
        self._recording = recording
        self._random = random.Random(f"requests-{seed}")
        self._client = deployment.cluster.create_client(timeout_s=1.5)
        self._retrying_client = deployment.cluster.create_client(timeout_s=120)

    def submit_job(self, name, rescale_mode="live"):
        job = JOBS[name]
        parameters = {
            "input": self._deployment.input_directory,
            "output": self._deployment.output_directory,
            "dsn": self._deployment.dsn,
            "servers": self._deployment.kafka and self._deployment.kafka.servers,
            "account_count": ACCOUNT_COUNT,
            "revision": len(self._recording.requests),  # makes each submission an upgrade
            "cost_ms": 1000 * job.busy_slots / self._recording.steady_rate,
            **{field: getattr(job, field) for field in ("key_groups", "payload_bytes", "parallelism")},
        }
        submit_file(
            self._retrying_client,
            job.get_path(),
            {parameter: str(value) for parameter, value in parameters.items()},
            name,
            settings_patch={"paused": not job.is_autoscaled},
            checkpoint_interval_s=job.checkpoint_interval_s,
            rescale_mode=rescale_mode,
            output_retention_s=job.output_retention_s,
        )

    def send_random_request(self):
        (job,) = self._random.choices(self.job_names, [JOB_WEIGHTS[name] for name in self.job_names])
        weights = {
            self._rescale_job: 80,
            self._change_bounds: 12,
            self._exceed_bounds: 3,
            self._drain_node: 2,
            self._upgrade_job: 2,
            self._roll_back_code: 1,
            self._cancel_and_resume_job: 1,
        }
        self._random.choices(list(weights), list(weights.values()))[0](job)

    def request_interim_assignment(self):
        """Scale the large job up, or down so that the next call can."""
        with suppress(ClusterUnavailableError, InvalidInputError):
            current = self._client.get_job("large").parallelism.get("counts", 0)
            parallelism = {"counts": MAX_PARALLELISM - (current == MAX_PARALLELISM)}
            send = partial(self._client.rescale_job, "large", parallelism)
            self._record_request("large", "rescale", parallelism, send)

    def resume_cancelled_jobs(self):
        """Undo cancellations that timed out, and that a paused controller applied later."""
        for status in self._retrying_client.list_jobs():
            if status.state in ("cancelling", "cancelled"):
                self._upgrade_job(status.name)

    def rewind_sinks(self):
        """Run the commands that the latest status of each job prints."""
        for job, sample in {sample.job: sample for sample in self._recording.samples[-len(JOBS) :]}.items():
            for arguments in REWIND_COMMAND.findall(sample.reason):
                self._recording.requests.append(Request(time.time(), job, "rewind", {"command": arguments}))
                options = [*arguments.split(), "--directory", self._deployment.cluster.directory.root]
                subprocess.run([sys.executable, "-m", "streamscale", *options], capture_output=True)

    def are_bounds_in_effect(self):
        for detail in map(self._retrying_client.get_job, JOBS):
            for operator, bounds in detail.settings.bounds.items():
                if get_bounds(detail.graph)[operator] != (bounds.min_parallelism, bounds.max_parallelism):
                    return False
        return True

    def _rescale_job(self, job):
        groups = self._random.sample(JOBS[job].groups, self._random.randint(1, min(4, len(JOBS[job].groups))))
        parallelism = {self._random.choice(group): self._random.randint(1, MAX_PARALLELISM) for group in groups}
        self._record_request(job, "rescale", parallelism, partial(self._client.rescale_job, job, parallelism))

    def _exceed_bounds(self, job):
        parallelism = {self._random.choice(JOBS[job].groups)[-1]: MAX_PARALLELISM + 1}
        self._record_request(job, "rescale", parallelism, partial(self._client.rescale_job, job, parallelism))

    def _change_bounds(self, job):
        operator = JOBS[job].groups[1][0]
        lower, upper = self._random.choice([(1, 2), (2, 3), (3, 4), (2, 2), (1, 3), (1, 4), (1, 4), (1, 4)])
        patch = {"bounds": {operator: {"min_parallelism": lower, "max_parallelism": upper}}}
        send = partial(self._client.update_settings, job, patch)
        self._record_request(job, "bounds", {operator: [lower, upper]}, send)

    def _drain_node(self, _job):
        if node_ids := sorted(self._deployment.cluster.get_agents()):
            node_id = self._random.choice(node_ids)
            self._record_request("", "drain", {"node": node_id}, partial(self._client.drain_node, node_id))

    def _upgrade_job(self, job):
        mode = "restart" if self._random.random() < 0.2 else "live"
        self._record_request(job, "submit", {"mode": mode}, partial(self.submit_job, job, mode))

    def _roll_back_code(self, job):
        def send_request():
            versions = sorted(info.version for info in self._client.list_versions(job))
            self._client.roll_back_job(job, RollbackRequest(expected_version=versions[-1], version=versions[0]))

        self._record_request(job, "rollback", {}, send_request)

    def _cancel_and_resume_job(self, job):
        self._record_request(job, "cancel", {}, partial(self._client.cancel_job, job))
        time.sleep(self._random.uniform(0, 2))
        self._upgrade_job(job)

    def _record_request(self, job, action, arguments, send):
        request = Request(time.time(), job, action, arguments)
        self._recording.requests.append(request)
        with suppress(ClusterUnavailableError):
            try:
                send()
                request.outcome = "accepted"
            except InvalidInputError:
                request.outcome = "refused"
