"""JSON Lines input and file output on a real cluster, through deleted input files."""

import json
import re
import shutil
from contextlib import closing

import duckdb

from tests.connectors.test_file_rotation import compress_file
from tests.support.black_box import Cluster
from tests.support.cluster import start_cluster, submit_file, wait_for_state
from tests.support.waiting import wait_until

JOB_SOURCE = """
from streamscale import Job, get_context
from streamscale.connectors import JsonLinesSink, JsonLinesSource, ParquetSink

parameters = get_context().parameters
job = Job("copy")
events = job.source("events", JsonLinesSource(parameters["root"], key="id", skip_deleted="skip" in parameters))
events.sink("parquet", ParquetSink(parameters["root"] + "/output", {"id": int}))
events.sink("json", JsonLinesSink(parameters["root"] + "/output"))
"""


def test_only_a_file_deleted_unread_stops_the_job(tmp_path):
    expected_ids = []

    def append_records(name, ids):
        with open(tmp_path / name, "a") as file:
            file.writelines(json.dumps({"id": value}) + "\n" for value in ids)

    def read_ids(pattern):
        if not list(tmp_path.glob(pattern)):
            return []
        return [value for (value,) in duckdb.sql(f"SELECT id FROM '{tmp_path}/{pattern}' ORDER BY id").fetchall()]

    def append_and_verify(name, ids):
        append_records(name, ids)
        expected_ids.extend(ids)
        wait_until(lambda: read_ids("output/*.parquet") == read_ids("output/*.jsonl") == expected_ids, interval_s=0.2)

    (tmp_path / "job.py").write_text(JOB_SOURCE)
    with start_cluster(tmp_path) as cluster:
        client = cluster.create_client()

        def submit_job(**parameters):
            submit_file(client, tmp_path / "job.py", {"root": str(tmp_path), **parameters})

        def cancel_job():
            client.cancel_job("copy")
            wait_for_state(client, "copy", "cancelled")

        submit_job()
        append_and_verify("a.jsonl", range(100))
        (tmp_path / "a.jsonl").unlink()
        append_and_verify("b.jsonl", range(100, 200))
        cancel_job()
        submit_job()
        append_and_verify("b.jsonl", range(200, 300))

        cancel_job()
        append_records("b.jsonl", range(300, 400))
        (tmp_path / "b.jsonl").unlink()
        submit_job()
        wait_until(lambda: re.search(r"b\.jsonl.* was deleted", client.get_job("copy").status.reason))
        submit_job(skip="true")
        append_and_verify("a.jsonl", range(400, 500))


def test_file_that_is_compressed_between_the_submission_and_the_first_listing_is_read(tmp_path):
    with closing(Cluster(tmp_path)) as cluster:
        cluster.start()
        cluster.append_records([{"id": 0}, {"id": 1}])
        cluster.environment["IS_CLIENT"] = "1"
        cluster.submit_job("""
            while not (os.environ.get("IS_CLIENT") or os.path.exists("started")):
                time.sleep(0.05)
            job.source("events", JsonLinesSource("input")).sink("out")
        """)
        path = cluster.input_directory / "events.jsonl"
        compress_file(shutil.copy2(path, path.with_name("events.jsonl.1")))
        path.write_text('{"id": 2}\n')
        (tmp_path / "started").touch()
        cluster.assert_output([{"id": value} for value in range(3)], timeout_s=60)
