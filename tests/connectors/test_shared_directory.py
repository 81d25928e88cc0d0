"""The hosts of a file sink must see one directory. A symbolic link stands for each host's mount."""

import errno
import os
import re
import shutil
import socket
from contextlib import closing
from unittest import mock

import pytest

from streamscale import get_context
from streamscale.api.sink_repair import RepairRequiredError, get_rewind_variable
from streamscale.connectors import JsonLinesSink
from streamscale.storage.directory import DirectoryStore
from tests.connectors.test_sinks import build_part
from tests.support.black_box import Cluster


class Hosts:
    def __init__(self, directory, monkeypatch, options):
        self.directory, self._monkeypatch, self._options = directory, monkeypatch, options
        self.epoch = 0

    def select_host(self, name, volume):
        (self.directory / volume).mkdir(exist_ok=True)
        (self.directory / "mount").unlink(missing_ok=True)
        (self.directory / "mount").symlink_to(volume)
        self._monkeypatch.setattr(socket, "gethostname", lambda: name)

    def create_sink(self, name, volume):
        self.select_host(name, volume)
        return JsonLinesSink(self.directory / "mount/output", **self._options)

    def publish_part(self, sink):
        self.epoch += 1
        sink.publish(build_part(self.epoch, [{"id": self.epoch}], part_index=self.epoch))

    def count_files(self, volume):
        return sum(path.is_file() and b'"id"' in path.read_bytes() for path in (self.directory / volume).rglob("*"))


@pytest.fixture(params=["attributes", "no attributes", "rolled"])
def hosts(request, tmp_path, monkeypatch):
    monkeypatch.setattr(get_context(), "store_url", DirectoryStore(tmp_path / "store").initialize().url)
    monkeypatch.setattr(get_context(), "variables", {})
    if request.param == "no attributes":
        monkeypatch.setattr(os, "setxattr", mock.Mock(side_effect=OSError(errno.ENOTSUP, "Operation not supported")))
    return Hosts(tmp_path, monkeypatch, {"roll_s": 60} if request.param == "rolled" else {})


def test_host_with_another_directory_writes_nothing_until_it_has_the_mount(hosts):
    hosts.publish_part(hosts.create_sink("a", "shared"))
    sink = hosts.create_sink("b", "local")
    for _ in range(2):
        with pytest.raises(RepairRequiredError, match="on host 'b' is not the directory that host 'a' has written to"):
            hosts.publish_part(sink)
    hosts.select_host("b", "shared")
    hosts.publish_part(sink)
    assert (hosts.count_files("shared"), hosts.count_files("local")) == (2, 0)


@pytest.mark.parametrize("volume", ["shared", "local"])
def test_one_of_two_concurrent_first_hosts_wins(hosts, volume):
    create_object = DirectoryStore.create

    def create_after_other_host(store, path, content):
        if content == b"b":
            hosts.publish_part(hosts.create_sink("a", "shared"))
            hosts.select_host("b", volume)
        return create_object(store, path, content)

    with mock.patch.object(DirectoryStore, "create", create_after_other_host):
        if volume == "shared":
            hosts.publish_part(hosts.create_sink("b", volume))
        else:
            with pytest.raises(RepairRequiredError, match="host 'a' has written"):
                hosts.publish_part(hosts.create_sink("b", volume))
    hosts.publish_part(hosts.create_sink("c", "shared"))
    assert hosts.count_files("shared") == (3 if volume == "shared" else 2)


@pytest.mark.parametrize("hosts", ["attributes", "no attributes"], indirect=True)
@pytest.mark.parametrize("is_running", [False, True])
def test_replaced_directory_needs_no_command_on_the_first_host_or_in_a_running_worker(hosts, is_running):
    hosts.publish_part(hosts.create_sink("a", "shared"))
    hosts.publish_part(sink := hosts.create_sink("b", "shared"))
    shutil.rmtree(hosts.directory / "shared/output")
    hosts.publish_part(sink if is_running else hosts.create_sink("a", "shared"))
    hosts.publish_part(hosts.create_sink("c", "shared"))
    assert hosts.count_files("shared") == 2


def test_printed_command_accepts_only_the_directory_of_that_host(hosts):
    hosts.publish_part(hosts.create_sink("a", "old"))
    with pytest.raises(RepairRequiredError) as error:
        hosts.publish_part(hosts.create_sink("b", "new"))
    sink_name, choice = re.search(r"repair-sink \S+ (\S+) --rewind (\w+)`", str(error.value)).groups()
    get_context().variables[get_rewind_variable(sink_name)] = choice
    for name in "bc":
        hosts.publish_part(hosts.create_sink(name, "new"))
    with pytest.raises(RepairRequiredError):
        hosts.publish_part(hosts.create_sink("d", "local"))
    assert hosts.count_files("new") == 2


def test_relative_path_that_resolves_elsewhere_on_another_host_is_refused(hosts, monkeypatch):
    def publish_on_host(name):
        hosts.select_host(name, name)
        monkeypatch.chdir(hosts.directory / name)
        hosts.publish_part(JsonLinesSink("output"))

    publish_on_host("a")
    with pytest.raises(RepairRequiredError, match="b/output, which on host 'b'"):
        publish_on_host("b")


HOST_JOB = """
import socket
socket.gethostname = lambda: open("host-name").read()
job.source("events", JsonLinesSource("input")).sink("files", JsonLinesSink("output"))
"""


def test_job_that_moves_to_a_host_without_its_directory_stalls_and_loses_nothing(tmp_path):
    def count_records():
        return sum(len(path.read_text().splitlines()) for path in (tmp_path / "output").glob("*.jsonl"))

    with closing(Cluster(tmp_path)) as cluster:
        (tmp_path / "host-name").write_text("a")
        cluster.start()
        cluster.submit_job(HOST_JOB)
        cluster.append_records([{"id": 0}])
        assert cluster.wait_until(count_records, timeout_s=90)
        cluster.stop()
        (tmp_path / "host-name").write_text("b")
        (tmp_path / "output").rename(tmp_path / "shared")
        cluster.append_records([{"id": 1}])
        cluster.start()
        assert cluster.wait_until(lambda: cluster.has_failure("not the directory that host 'a'"), timeout_s=90)
        (tmp_path / "shared").rename(tmp_path / "output")
        assert cluster.wait_until(lambda: count_records() == 2, timeout_s=90)
