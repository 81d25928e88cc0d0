"""Teams and nodes use their own credentials with a running cluster."""

import json
import subprocess
import sys

import pytest

from streamscale.cluster.config import CommandProviderConfig, PoolProviderConfig
from streamscale.cluster.team_api import TeamSettings
from streamscale.transport.certificates import create_certificates
from streamscale.transport.credentials import load_credentials
from streamscale.transport.tokens import derive_worker_token
from tests.support.cluster import (
    CountingJob,
    rescale_and_wait,
    run_command,
    start_cluster,
    start_command,
    verify_counts,
)
from tests.support.fleets import FleetDirectory, create_team_client
from tests.support.waiting import wait_until

PRINT_WORKER_TOKENS = """
import traceback
configs = [frame.f_locals["config"] for frame, _ in traceback.walk_stack(None) if "config" in frame.f_locals]
print("tokens:", *{config.credentials.token for config in configs})
"""


def test_team_applies_and_follows_output_through_a_failover_until_its_token_is_revoked(tmp_path):
    create_certificates(tmp_path / "cluster-credentials")
    with start_cluster(tmp_path, controller_count=2, credentials_directory=tmp_path / "cluster-credentials") as cluster:
        fleet = FleetDirectory(cluster, tmp_path / "fleet")
        controller = ("--controller", ",".join(cluster.controller_urls))
        as_cluster = (*controller, "--credentials", tmp_path / "cluster-credentials")
        as_team = (*controller, "--credentials", str(tmp_path / "ads"))
        assert "there is no team 'ads'" in run_command("token", "create", "ads", tmp_path / "ads", *as_cluster).stderr
        fleet.client.set_team_settings("ads", TeamSettings(20))
        created = run_command("token", "create", "ads", tmp_path / "ads", "--note=ci", "--json", *as_cluster)
        assert sorted(path.name for path in (tmp_path / "ads").iterdir()) == ["ca.pem", "token"]

        job = fleet.add_job("ads.counter", paused=True)
        fleet.teams, fleet.tables["billing.counter"] = {"ads": {"slot_quota": 21}}, fleet.tables["ads.counter"]
        errors = fleet.run_apply(*as_team).stderr
        assert "teams.ads: only the cluster's token" in errors and "the token is that of another team" in errors
        fleet.teams, _ = {"ads": {}}, fleet.tables.pop("billing.counter")
        assert fleet.apply_fleet("--prune", *as_team) == {"ads.counter": "create"}
        assert fleet.client.list_teams()[0].settings.slot_quota == 20
        job.log.set_rate(500)

        output_path, command = tmp_path / "output.jsonl", [sys.executable, "-m", "streamscale", "read", "ads.counter"]
        with (
            output_path.open("w") as output,
            subprocess.Popen([*command, "--follow", *as_team], stdout=output, stderr=subprocess.PIPE) as reader,
        ):
            try:
                rescale_and_wait(fleet.client, "ads.counter", {"count": 2})
                wait_until(lambda: output_path.stat().st_size)
                cluster.controllers[cluster.controller_urls.index(fleet.client.leader_url)].kill()
                fleet.client.get_cluster_status()
                job.verify_output()
                wait_until(lambda: output_path.read_text().count("\n") >= job.log.count_events())
                assert run_command("read", "ads.counter", *as_team).stdout == output_path.read_text()
                assert "--sink must name one" in run_command("read", "ads.counter", "--sink=absent", *as_team).stderr
                run_command("token", "revoke", "ads", json.loads(created.stdout)["token_id"], *as_cluster)
                assert reader.wait(60) == 2 and b"no valid token" in reader.stderr.read()
            finally:
                reader.kill()
        verify_counts(list(map(json.loads, output_path.read_text().splitlines())), job.log.count_events())
        [token] = json.loads(run_command("token", "list", "ads", "--json", *as_cluster).stdout)
        assert token["note"] == "ci" and token["revoked_at_s"]


def test_agent_runs_jobs_with_the_node_token_and_a_worker_holds_only_its_jobs_token(tmp_path):
    with start_cluster(tmp_path, provider=PoolProviderConfig()) as cluster:
        run_command("token", "node", tmp_path / "node", "--directory", cluster.directory.root, check=True)
        node_token = load_credentials(tmp_path / "node").token
        assert cluster.credentials.token not in node_token
        access = ("--metadata", cluster.access.metadata_url, "--store", cluster.access.store_url, "--credentials=node")
        assert "has a node token" in run_command("controller", *access, "--port=0", cwd=tmp_path).stderr
        with start_command(tmp_path, "agent", *access, "--data-directory=agent"):
            fleet = FleetDirectory(cluster, tmp_path / "fleet")
            job = fleet.add_job("counter", paused=True, bounds={"count": "2:2"})
            with (fleet.path / "counter.py").open("a") as file:
                file.write(PRINT_WORKER_TOKENS)
            fleet.apply_fleet()
            job.log.append_events(2000)
            job.verify_output()
            lines = wait_until(lambda: {line.text.strip() for line in job.client.get_logs("counter") if line.origin})
            assert lines == {f"tokens: {derive_worker_token(node_token, 'counter')}"}


@pytest.mark.parametrize("team", ["", "ads"])
def test_output_of_the_node_provider_is_not_shown_to_a_team(tmp_path, team):
    provider = CommandProviderConfig(start_command="echo cloud-password; exit 1", stop_command="true")
    with start_cluster(tmp_path, provider=provider) as cluster:
        cluster.create_client().set_team_settings("ads", TeamSettings())
        CountingJob(cluster, "ads.counter").submit()
        client = create_team_client(cluster, team) if team else cluster.create_client()
        [reason] = wait_until(lambda: [job.reason for job in client.list_jobs() if "exited" in job.reason])
        assert ("cloud-password" in reason) == (not team)
