"""Measure what each subtask of a JobSource downloads and computes, with and without blocks in the output.

python -m benchmarks.job_source [--record-count N] [--store URL]

Each reader consumes the same backlog. Its rate is the record count over the CPU time of its busiest worker process,
so it does not depend on the number of cores. This file is also the file of both jobs.
"""

import argparse
import json
import os
import tempfile
import time
from pathlib import Path

import numpy as np

from streamscale import Batch, Job, Source, SourceBatch, get_context
from streamscale.connectors import JobSource

PARAMETERS = get_context().parameters


class GeneratedSource(Source):
    """Records of 12 fields, with Zipf-distributed keys."""

    def list_partitions(self):
        return ["0"]

    def get_end_offsets(self, partitions):
        return [int(get_context().variables["record_count"])]

    def read(self, ranges):
        ((_, start, end),) = ranges
        keys = [f"user-{each}" for each in np.random.default_rng(start).zipf(1.02, end - start) % 10**6]
        records = [{f"field_{j}": i * j if j % 2 else f"value-{i}" for j in range(12)} for i in range(start, end)]
        return SourceBatch(Batch.from_records(keys, 0, records), np.arange(start, end), [end - start], [end])


class MeasuredSource(JobSource):
    """Writes its process's totals to a file after each read."""

    def acquire_partitions(self, positions):
        super().acquire_partitions(positions)
        if "get_ranges" not in vars(self._store):
            self._totals = {"lengths": [], "record_count": 0}
            self._start_cpu_s, self._get_ranges = None, self._store.get_ranges
            self._store.get_ranges = self._count_ranges

    def _count_ranges(self, path, ranges):
        if path.startswith("output/"):
            self._totals["lengths"].append(sum(length for _, length in ranges))
        return self._get_ranges(path, ranges)

    def get_end_offsets(self, partitions):
        end_offsets = super().get_end_offsets(partitions)
        return end_offsets if get_context().variables.get("is_started") else [0] * len(partitions)

    def read(self, ranges):
        self._start_cpu_s = self._start_cpu_s or time.process_time()
        result = super().read(ranges)
        self._totals["record_count"] += len(result.batch)
        path = Path(PARAMETERS["directory"], f"{os.getpid()}.tmp")
        path.write_text(json.dumps(self._totals | {"cpu_s": time.process_time() - self._start_cpu_s}))
        path.rename(path.with_suffix(".json"))
        return result


job = Job("job-source")
if "writer" in PARAMETERS:
    records = job.source("input", MeasuredSource(PARAMETERS["writer"], sink="output"))
    records.map_batches("discard", lambda batch: batch.take([])).sink("output")
else:
    job.source("input", GeneratedSource()).sink("output")


def measure_reader(client, directory, writer, parallelism, record_count):
    from tests.support.cluster import rescale_and_wait, submit_file, wait_for_state, wait_until

    def load_totals():
        totals = [json.loads(path.read_text()) for path in directory.glob("*.json")]
        return sum(each["record_count"] for each in totals) == record_count and totals

    directory.mkdir()
    parameters = {"writer": writer, "directory": str(directory)}
    name = submit_file(client, Path(__file__), parameters, directory.name, settings_patch={"paused": True})
    wait_for_state(client, name)
    if parallelism > 1:
        rescale_and_wait(client, name, {"input": parallelism})
    client.set_variables(name, {"is_started": "1"})
    totals = wait_until(load_totals, timeout_s=600)
    client.delete_job(name)
    sizes_mb = [sum(each["lengths"]) / 1e6 for each in totals]
    print(
        f"{writer}, {len(totals)} subtasks: {sum(sizes_mb):.0f} MB in {sum(len(each['lengths']) for each in totals)} "
        f"requests; at most {max(sizes_mb):.0f} MB in one subtask; "
        f"{record_count / max(each['cpu_s'] for each in totals):,.0f} events/s",
        flush=True,
    )


def wait_for_output(reader, record_count):
    while record_count := record_count - sum(part.info.record_count for part in reader.read_new_parts()):
        time.sleep(0.5)


def main():
    from streamscale.checkpoint.output_readers import ReaderMarker
    from streamscale.storage.factory import open_store
    from tests.support.cluster import OutputReader, start_cluster, submit_file

    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--record-count", type=int, default=2_000_000)
    parser.add_argument("--store", help="the checkpoint store's URL (default: a temporary directory)")
    options = parser.parse_args()
    with tempfile.TemporaryDirectory() as path, start_cluster(Path(path), store_url=options.store) as cluster:
        client = cluster.create_client()
        for writer in ("whole", "blocks"):
            variables = {"record_count": str(options.record_count)}
            if writer == "blocks":
                ReaderMarker(open_store(client.get_output_location("whole").store_url), writer, "output").renew_if_due()
            submit_file(client, Path(__file__), name=writer, variables=variables, settings_patch={"paused": True})
            wait_for_output(OutputReader(client, writer, "output"), options.record_count)
        for parallelism in (1, 2, 4, 8):
            for writer in ("whole", "blocks"):
                measure_reader(client, Path(path, f"{writer}-{parallelism}"), writer, parallelism, options.record_count)


if __name__ == "__main__":
    main()
