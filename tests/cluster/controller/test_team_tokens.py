"""Each endpoint with each kind of credential, on a leader and a standby without coordinators or nodes."""

import json
import re
import urllib.request
from http.cookiejar import CookieJar

import pytest

from streamscale.cluster.api import API_PREFIX
from streamscale.cluster.client import ClusterClient
from streamscale.cluster.controller.http_server import ENDPOINTS
from streamscale.cluster.team_api import TeamSettings
from streamscale.redaction import mark_private
from streamscale.transport.tokens import derive_peer_token, derive_viewer_token, derive_worker_token
from tests.support.cluster import CountingJob, start_cluster
from tests.support.fleets import create_team_client
from tests.support.reported_jobs import build_report, send_request

# The credentials that each path accepts. The paths name team `ads`, and one of its jobs.
CLUSTER, OWNERS = {"cluster"}, {"cluster", "ads"}
OWN_VIEWERS, ALL_TEAMS = OWNERS | {"viewer", "ads viewer"}, OWNERS | {"billing"}
EVERYONE = OWN_VIEWERS | {"billing", "billing viewer"}
ALLOWED_CREDENTIALS = {
    "GET /cluster": EVERYONE,
    "GET /timeline": EVERYONE,
    "GET /nodes": EVERYONE,
    "GET /nodes/ledger": {"cluster", "viewer"},
    "POST /nodes/{node_id}/drain": CLUSTER,
    "GET /jobs": EVERYONE,
    "GET /jobs/{name}": OWN_VIEWERS,
    "GET /jobs/{name}/logs": OWNERS,
    "GET /jobs/{name}/history": OWN_VIEWERS,
    "GET /jobs/{name}/timeline": OWN_VIEWERS,
    "GET /jobs/{name}/output-location": OWN_VIEWERS,
    "POST /jobs/{name}/output": OWNERS,
    "GET /jobs/{name}/layout": OWN_VIEWERS,
    "POST /jobs/{name}/state": OWNERS,
    "POST /jobs/{name}/profile": OWNERS,
    "POST /jobs/{name}/change-token": OWNERS,
    "PUT /jobs/{name}": OWNERS,
    "POST /jobs/{name}/preview": OWNERS,
    "GET /jobs/{name}/versions": OWN_VIEWERS,
    "GET /jobs/{name}/versions/{version}": OWNERS,
    "GET /jobs/{name}/versions/{version}/positions": OWNERS,
    "POST /jobs/{name}/rollback": OWNERS,
    "POST /jobs/{name}/rollback/preview": OWNERS,
    "DELETE /jobs/{name}": OWNERS,
    "POST /jobs/{name}/cancel": OWNERS,
    "PATCH /jobs/{name}/settings": OWNERS,
    "PUT /jobs/{name}/options": OWNERS,
    "POST /jobs/{name}/options/preview": OWNERS,
    "PATCH /jobs/{name}/variables": OWNERS,
    "POST /jobs/{name}/rescale": OWNERS,
    "PUT /jobs/{name}/external-report": OWNERS,
    "GET /declarations": ALL_TEAMS,
    "GET /teams": EVERYONE,
    "PUT /teams/{team}": CLUSTER,
    "GET /teams/{team}/tokens": CLUSTER,
    "PUT /teams/{team}/tokens/{token_id}": CLUSTER,
    "DELETE /teams/{team}/tokens/{token_id}": CLUSTER,
}
PAGE_CREDENTIALS = {"/": EVERYONE, "/openapi.json": EVERYONE, "/metrics": EVERYONE}


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with start_cluster(tmp_path_factory.mktemp("tokens"), controller_count=2, coordinator_count=0) as cluster:
        client = cluster.create_client()
        for team in ("ads", "billing"):
            client.set_team_settings(team, TeamSettings())
            CountingJob(cluster, f"{team}.counter").submit()
            client.report_external_job(build_report(f"{team}.flink", mark_private(f"password of {team}")))
        [standby_url] = set(cluster.controller_urls) - {client.leader_url}
        ClusterClient(lambda: [standby_url], cluster.credentials, timeout_s=60).list_jobs()
        yield cluster


@pytest.fixture(scope="module")
def tokens(cluster):
    tokens = {"cluster": cluster.credentials.token}
    tokens |= {team: create_team_client(cluster, team).credentials.token for team in ("ads", "billing")}
    return tokens | {
        f"{name} viewer".removeprefix("cluster "): derive_viewer_token(each) for name, each in tokens.items()
    }


def test_each_path_accepts_exactly_its_credentials(cluster, tokens):
    revoked = create_team_client(cluster, "ads").credentials.token
    cluster.create_client().revoke_token("ads", revoked.split(".")[2])
    invalid_tokens = [
        None,
        revoked,
        derive_viewer_token(revoked),
        derive_peer_token(tokens["cluster"]),
        derive_worker_token(tokens["cluster"], "ads.counter"),
        tokens["ads"][:-1],
        tokens["billing"].replace(".billing.", ".ads."),
        tokens["ads viewer"].replace("team-viewer", "team"),
        tokens["ads"].replace(".ads.", ".."),
    ]
    routes = {f"{each.method} {each.path.removeprefix(API_PREFIX)}" for each in ENDPOINTS}
    assert routes == ALLOWED_CREDENTIALS.keys()
    cases = {route.replace(" ", f" {API_PREFIX}"): names for route, names in ALLOWED_CREDENTIALS.items()}
    for route, allowed_names in (cases | {f"GET {path}": names for path, names in PAGE_CREDENTIALS.items()}).items():
        method, path = re.sub(
            r"{\w+}", "absent", route.replace("{name}", "ads.absent").replace("{team}", "ads")
        ).split()
        for url in cluster.controller_urls:
            statuses = {name: send_request(url + path, token, method)[0] for name, token in tokens.items()}
            assert {name for name, status in statuses.items() if status != 403} == allowed_names, (url, route)
            assert set(statuses.values()) <= {200, 400, 403, 404}, (url, route)
            # A standby refuses a token that would be forbidden even if it were valid without asking the leader.
            assert {send_request(url + path, token, method)[0] for token in invalid_tokens} <= {401, 403}, (url, route)
    for url in cluster.controller_urls:
        assert {send_request(f"{url}{API_PREFIX}/jobs", token)[0] for token in invalid_tokens} == {401}


def test_team_sees_only_its_own_jobs_and_their_private_text(cluster, tokens):
    for url in cluster.controller_urls:
        for path in ("/jobs", "/teams", "/declarations"):
            assert b"billing" in send_request(url + API_PREFIX + path, tokens["cluster"])[1]
            body = send_request(url + API_PREFIX + path, tokens["ads"])[1]
            assert b"ads" in body and b"billing" not in body
        metrics = send_request(f"{url}/metrics", tokens["ads viewer"])[1]
        assert b"billing" not in metrics and (b'job_name="ads.counter"' in metrics) == (b"leader 1.0" in metrics)
        for name, expected in {"ads": "password of ads", "ads viewer": "[redacted]"}.items():
            jobs = json.loads(send_request(f"{url}{API_PREFIX}/jobs", tokens[name])[1])
            assert [job["reason"] for job in jobs if job["backend"] == "flink"] == [expected]


@pytest.mark.parametrize("name", ["ads", "adsx.counter", "billing.ads.counter", "ads.x%2F..%2Fbilling.counter"])
def test_name_must_start_with_the_team(cluster, tokens, name):
    for url in cluster.controller_urls:
        assert send_request(f"{url}{API_PREFIX}/jobs/{name}/cancel", tokens["ads"], "POST")[0] in (400, 403)
    assert cluster.create_client().get_job("billing.counter").status.state != "cancelled"


def test_dashboard_link_of_a_team_gives_only_its_viewer_token(cluster, tokens):
    for url in cluster.controller_urls:
        cookies = CookieJar()
        opener = urllib.request.build_opener(
            urllib.request.ProxyHandler({}), urllib.request.HTTPCookieProcessor(cookies)
        )
        opener.open(f"{url}/?token={tokens['ads viewer']}").close()
        assert [cookie.value for cookie in cookies] == [tokens["ads viewer"]]
        with opener.open(f"{url}{API_PREFIX}/jobs") as response:
            assert [job["name"] for job in json.load(response)] == ["ads.counter", "ads.flink"]
        assert send_request(f"{url}/?token={tokens['ads']}")[0] == 401
