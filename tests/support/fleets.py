"""A directory with a fleet file and copies of the counting job."""

import json
import shutil

import tomli_w

from streamscale.cluster.client import ClusterClient
from streamscale.cluster.team_api import TokenSecrets
from streamscale.transport.credentials import Credentials
from streamscale.transport.tokens import compute_token_digest, create_team_token, derive_viewer_token
from tests.support.cluster import COUNTING_JOB_FILE, CountingJob, OutputReader, run_command


class FleetDirectory:
    def __init__(self, cluster, path):
        self.cluster, self.path = cluster, path
        self.client = cluster.create_client(timeout_s=60)
        self.teams, self.tables, self.jobs = {}, {}, {}
        path.mkdir()

    def add_job(self, name, parameters=None, **keys):
        job = self.jobs[name] = CountingJob(self.cluster, name)
        shutil.copy(COUNTING_JOB_FILE, self.path / f"{name}.py")
        self.tables[name] = {
            "file": f"{name}.py",
            "parameters": {"log": str(job.log.path), **(parameters or {})},
            **keys,
        }
        return job

    def run_apply(self, *options):
        (self.path / "fleet.toml").write_text(tomli_w.dumps({"teams": self.teams, "jobs": self.tables}))
        return run_command("apply", self.path / "fleet.toml", "--directory", self.cluster.directory.root, *options)

    def apply_fleet(self, *options):
        """Return the action for each changed team and job."""
        result = self.run_apply("--json", *options)
        assert result.returncode == 0, result.stderr
        for name, job in self.jobs.items() if "--dry-run" not in options else ():
            job.output = job.output or OutputReader(self.client, name, "output")
        return {change["name"]: change["action"] for change in json.loads(result.stdout)["changes"]}


def create_team_client(cluster, team):
    token_id, token = create_team_token(team)
    secrets = TokenSecrets(compute_token_digest(token), compute_token_digest(derive_viewer_token(token)))
    cluster.create_client().add_token(team, token_id, secrets)
    return ClusterClient(lambda: cluster.controller_urls, Credentials(token, cluster.credentials.tls), 60)
