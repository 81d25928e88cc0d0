"""`repair-sink` on a real cluster, with the arguments that the job's status gives."""

import argparse
import json
import re
from contextlib import closing

import duckdb
import pytest

from streamscale.cli import repair_sink
from streamscale.cluster.api import RollbackRequest
from streamscale.errors import InvalidInputError
from tests.support.black_box import Cluster
from tests.support.cluster import OutputReader, start_cluster, submit_file
from tests.support.waiting import wait_until

JOB_SOURCE = """
from streamscale import Job, get_context
from streamscale.connectors import JsonLinesSource, ParquetSink

root = get_context().parameters["root"]
job = Job("copy")
job.source("events", JsonLinesSource(root, key="id")).sink("table", ParquetSink(root + "/output", {"id": int}))
"""


def test_rejected_record_stalls_the_job_until_it_is_sent_to_dead_letters(tmp_path, monkeypatch):
    def append_id(value):
        with open(tmp_path / "events.jsonl", "a") as file:
            file.write(json.dumps({"id": value}) + "\n")

    def append_until_stale():
        append_id(len(expected_rows))
        expected_rows.append((len(expected_rows),))
        status = client.get_job("copy").status
        return status.state == "stalled" and "rejects" in status.reason and status.freshness_s > 6 and status.reason

    expected_rows = []
    (tmp_path / "job.py").write_text(JOB_SOURCE)
    append_id("order-7731")
    with start_cluster(tmp_path) as cluster:
        client = cluster.create_client()
        submit_file(client, tmp_path / "job.py", {"root": str(tmp_path)})
        reason = wait_until(append_until_stale, interval_s=0.2)
        assert "order-7731" in reason

        parser = argparse.ArgumentParser()
        repair_sink.add_parser(parser.add_subparsers())
        monkeypatch.setattr(repair_sink, "create_client", lambda _: client)
        repair_sink.run_repair_sink(parser.parse_args(re.search("`streamscale (.*?)`", reason)[1].split()))
        wait_until(lambda: list(tmp_path.glob("output/*.parquet")))
        query = f"FROM '{tmp_path}/output/*.parquet' ORDER BY id"
        wait_until(lambda: duckdb.sql(query).fetchall() == expected_rows, interval_s=0.2)
        letters = OutputReader(client, "copy", "dead-letters").read_records()
        assert [(letter["operator"], letter["record"]) for letter in letters] == [("table", {"id": "order-7731"})]


def test_rollback_that_removes_a_stalled_sink_needs_drop_state(tmp_path):
    (tmp_path / "job.py").write_text(JOB_SOURCE.replace('"table"', '"first"'))
    with start_cluster(tmp_path) as cluster:
        client = cluster.create_client()
        submit_file(client, tmp_path / "job.py", {"root": str(tmp_path)})
        wait_until(lambda: not client.list_versions("copy")[-1].is_pending)
        (tmp_path / "job.py").write_text(JOB_SOURCE)
        submit_file(client, tmp_path / "job.py", {"root": str(tmp_path)})
        wait_until(lambda: not client.list_versions("copy")[-1].is_pending)
        (tmp_path / "events.jsonl").write_text('{"id": "order-7731"}\n')
        wait_until(lambda: "rejects" in client.get_job("copy").status.reason)
        with pytest.raises(InvalidInputError, match=r"publishes 1 committed records.*--drop-state table"):
            client.roll_back_job("copy", RollbackRequest(expected_version=2, version=1))
        client.roll_back_job("copy", RollbackRequest(expected_version=2, version=1, dropped_state=("table",)))
        wait_until(lambda: client.get_job("copy").status.state == "running")


def test_new_destination_waits_for_a_decision_on_output_that_the_previous_one_may_have(tmp_path):
    def submit_job(directory):
        cluster.submit_job(f'job.source("events", JsonLinesSource("input")).sink("out", JsonLinesSink("{directory}"))')

    def read_ids(directory):
        paths = sorted((tmp_path / directory).glob("*.jsonl"))
        return [json.loads(line)["id"] for path in paths for line in path.read_text().splitlines()]

    with closing(Cluster(tmp_path)) as cluster:
        cluster.start()
        submit_job("old")
        for value in (0, 1):
            cluster.append_records([{"id": value}])
            wait_until(lambda count=value + 1: len(read_ids("old")) == count)
        # A file is visible before its publication ends. The same thread then reads this line.
        with open(tmp_path / "input/events.jsonl", "a") as file:
            file.write("{malformed\n")
        wait_until(lambda: cluster.get_status()["dead_letter_count"], interval_s=0.5)
        (tmp_path / "old").rename(tmp_path / "unmounted")
        (tmp_path / "old").touch()
        cluster.append_records([{"id": 2}])
        wait_until(lambda: "cannot publish" in cluster.get_status()["reason"], interval_s=0.5)
        submit_job("new")
        match = wait_until(lambda: re.search(r"--rewind (moved_\d+)", cluster.get_status()["reason"]), interval_s=0.5)
        assert read_ids("new") == []
        cluster.run_command("repair-sink", "case", "out", "--rewind", match[1])
        cluster.append_records([{"id": 3}])
        wait_until(lambda: len(read_ids("new")) >= 2)
        assert (read_ids("unmounted"), read_ids("new")) == ([0, 1], [2, 3])
