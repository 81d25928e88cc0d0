"""Measure job.py on a backlog of 320-byte JSON lines with Zipf keys, and check its output. Prints one JSON line.

The CPU time is that of all cluster processes. PYTHONPATH selects the checkout that is measured.
"""

import argparse
import json
import subprocess
import tempfile
import time
from collections import Counter
from pathlib import Path

import numpy as np

from benchmarks.keyed_count import measure_cpu_times_s
from streamscale.autoscaler.settings import JobSettings
from streamscale.checkpoint.reader import CommitReader, read_output
from streamscale.cluster.config import NodeSize
from streamscale.cluster.local import LocalCluster, LocalClusterOptions
from streamscale.records.encoding import decode_batch
from streamscale.storage.factory import open_store
from tests.support.cluster import submit_file, wait_for_state

KEY_COUNT = 200_000
EVENT_BYTES = 320


def write_events(path, event_count, zipf_exponent):
    """Return the expected (user, total) pairs."""
    generator, weights = np.random.default_rng(1), np.arange(1.0, KEY_COUNT + 1) ** -zipf_exponent
    keys = generator.choice(KEY_COUNT, event_count, p=weights / weights.sum()).tolist()
    totals, expected = Counter(), []
    with path.open("w") as file:
        for index, (key, size) in enumerate(zip(keys, generator.integers(1, 10**6, event_count).tolist(), strict=True)):
            event = {
                "id": index,
                "time": 1_700_000_000 + index / 1000,
                "user": f"user-{key}",
                "status": 200 if size % 10 else 503,
                "bytes": size,
                "path": f"/videos/{size % 9973}/segments/{index % 1000}.ts",
                "device": {"type": "tv", "version": f"7.{key % 20}"},
                "tags": ["hd", "cached"],
                "agent": "",
            }
            event["agent"] = "x" * (EVENT_BYTES - 1 - len(json.dumps(event)))
            file.write(json.dumps(event) + "\n")
            if event["status"] == 200:
                totals[key] += size
                expected.append((event["user"], totals[key]))
    return expected


def run_streamscale(input_path, output_count):
    """Return the CPU seconds and the output records."""
    (input_directory := input_path.parent / "input").mkdir()
    options = LocalClusterOptions(node_size=NodeSize(slot_count=1), min_nodes=1, max_nodes=1)
    with LocalCluster(input_path.parent / "cluster", options) as cluster:
        client, parameters = cluster.create_client(), {"input": str(input_directory)}
        name = submit_file(client, Path(__file__).with_name("job.py"), parameters, settings=JobSettings(paused=True))
        wait_for_state(client, name)
        location = client.get_output_location(name)
        store, parts = open_store(location.store_url), []
        reader = CommitReader(store, location.shard, name)
        start_s = sum(measure_cpu_times_s()[:2])
        input_path.rename(input_directory / input_path.name)
        while sum(part.info.record_count for part in parts) < output_count:
            time.sleep(0.2)
            parts += [part for each in reader.read_commits() if each.checkpoint for part in each.checkpoint.outputs]
        cpu_s = sum(measure_cpu_times_s()[:2]) - start_s
        return cpu_s, [record for part in parts for record in decode_batch(read_output(store, part)).to_records()]


def run_bytewax(python_path, input_path):
    (output_path := input_path.with_name("output.jsonl")).touch()
    cpu_s = subprocess.check_output([python_path, Path(__file__).with_name("bytewax_job.py"), input_path, output_path])
    return float(cpu_s), list(map(json.loads, output_path.read_text().splitlines()))


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--event-count", type=int, default=1_000_000)
    parser.add_argument("--zipf-exponent", type=float, default=1.0)
    parser.add_argument("--bytewax-python", help="measure Bytewax, with this interpreter that has it installed")
    arguments = parser.parse_args()
    with tempfile.TemporaryDirectory() as directory:
        input_path = Path(directory, "events.jsonl")
        expected = write_events(input_path, arguments.event_count, arguments.zipf_exponent)
        if arguments.bytewax_python:
            cpu_s, records = run_bytewax(arguments.bytewax_python, input_path)
        else:
            cpu_s, records = run_streamscale(input_path, len(expected))
    # The sort is stable, and each user's totals increase, so this also checks each user's order.
    is_correct = sorted([(each["user"], each["total"]) for each in records], key=lambda pair: pair[0]) == sorted(
        expected
    )
    print(json.dumps({"events_per_cpu_second": round(arguments.event_count / cpu_s), "is_correct": is_correct}))
    raise SystemExit(not is_correct)


if __name__ == "__main__":
    main()
