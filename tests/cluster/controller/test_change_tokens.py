"""Delayed and repeated requests that change a job, on a leader and a standby."""

import json
import socket
from concurrent.futures import ThreadPoolExecutor
from urllib.parse import urlsplit

import pytest
from msgspec.structs import replace

from streamscale.cluster.api import ChangeConflictError
from streamscale.cluster.client import ClusterClient
from streamscale.cluster.controller.change_tokens import create_token
from streamscale.cluster.logged_records import record_change
from streamscale.cluster.submission import SubmitRequest
from streamscale.errors import InvalidInputError
from streamscale.protocol.worker import JobProgram
from tests.cluster.test_logged_records import NEW_RECORD
from tests.support.cluster import start_cluster
from tests.support.reported_jobs import GRAPH, send_request
from tests.support.waiting import wait_until


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with start_cluster(tmp_path_factory.mktemp("changes"), controller_count=2, max_nodes=1) as cluster:
        for url in cluster.controller_urls:  # The standby can start to listen after the leader is ready.
            ClusterClient(lambda url=url: [url], cluster.create_client().credentials, 60).list_jobs()
        yield cluster


def submit_job(client, name, code=""):
    return client.submit_job(name, SubmitRequest(graph=GRAPH, program=JobProgram("job.py", code)))


def delete_job(client, name):
    client.delete_job(name)
    wait_until(lambda: name not in [status.name for status in client.list_jobs()])


def record_last_change(client, send_change, monkeypatch):
    """Call send_change, and return a function that sends its last request other than a GET again."""
    send_attempt, attempts = client._send_attempt, []
    with monkeypatch.context() as patch:
        patch.setattr(client, "_send_attempt", lambda *each: attempts.append(each) or send_attempt(*each))
        send_change()
    return lambda: send_attempt(*[each for each in attempts if each[1] != "GET"][-1])


def test_delayed_copy_of_a_request_does_not_undo_a_later_one(cluster, monkeypatch):
    client, name = cluster.create_client(timeout_s=60), "repeated"
    changes = [
        lambda: submit_job(client, name, "first"),
        lambda: client.update_settings(name, {"paused": True}),
        lambda: client.set_variables(name, {"rate": "1"}),
        lambda: client.cancel_job(name),
    ]
    repetitions = [record_last_change(client, change, monkeypatch) for change in changes]
    submit_job(client, name, "second")
    client.update_settings(name, {"paused": False})
    client.set_variables(name, {"rate": "2"})
    assert [repeat_request()[0] for repeat_request in repetitions] == [200] * 4
    assert client.get_submission(name).program.source_code == "second"
    assert (client.get_job(name).settings.paused, client.set_variables(name, {})) == (False, {"rate": "2"})
    assert not client.get_job(name).status.state.startswith("cancel")

    repeat_deletion = record_last_change(client, lambda: delete_job(client, name), monkeypatch)
    assert repetitions[0]()[0] == 404
    submit_job(client, name, "third")
    assert repeat_deletion()[0] == 404
    assert client.get_job(name).status.state != "deleting"
    delete_job(client, name)


def test_standby_does_not_forward_a_change_whose_client_has_disconnected(cluster):
    client = cluster.create_client(timeout_s=60)
    submit_job(client, "abandoned")
    [url] = set(cluster.controller_urls) - {client.leader_url}
    standby_client = ClusterClient(lambda: [url], client.credentials, 60)
    standby_client.list_jobs()
    standby = cluster.controllers[cluster.controller_urls.index(url)]
    standby.pause()
    with socket.create_connection((urlsplit(url).hostname, urlsplit(url).port)) as connection:
        headers = f"Host: test\r\nAuthorization: Bearer {client.credentials.token}\r\n"
        connection.sendall(f"DELETE /api/v1/jobs/abandoned HTTP/1.1\r\n{headers}\r\n".encode())
    standby.resume()
    for index in range(10):  # A job that is being deleted refuses these.
        standby_client.set_variables("abandoned", {"index": str(index)})
    delete_job(client, "abandoned")


def test_concurrent_changes_all_apply_with_and_without_a_token(cluster):
    client, names = cluster.create_client(timeout_s=60), [str(index) for index in range(9)]
    submit_job(client, "concurrent")

    def set_variable(name):
        if int(name) % 3 == 2:
            return client.set_variables("concurrent", {name: ""})
        url, body = f"{cluster.controller_urls[int(name) % 3]}/api/v1/jobs/concurrent/variables", json.dumps({name: ""})
        return wait_until(lambda: send_request(url, client.credentials.token, "PATCH", body.encode())[0] != 503)

    with ThreadPoolExecutor(len(names)) as executor:
        list(executor.map(set_variable, names))
    assert sorted(client.set_variables("concurrent", {})) == names
    delete_job(client, "concurrent")


def test_conflict_is_reported_only_while_the_record_shows_that_the_change_did_not_apply():
    record = NEW_RECORD
    token = create_token(record)
    for change_count in range(1, 40):
        record = record_change(record)
        with pytest.raises(InvalidInputError) as error:
            token.is_applied(record)
        assert (error.type is ChangeConflictError) == (change_count == len(record.change_ids))
    with pytest.raises(ChangeConflictError):
        create_token(record).is_applied(replace(record, change_ids=(*record.change_ids[:-1], 0)))
