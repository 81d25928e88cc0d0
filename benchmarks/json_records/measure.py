"""Measure per-record jobs on a backlog of 320-byte JSON lines with Zipf keys, and check their output.

python -m benchmarks.json_records.measure int struct dict

It prints thousands of events per CPU second of all cluster processes, beside those of a plain loop.
"""

import argparse
import json
import os
import re
import subprocess
import tempfile
import time
from pathlib import Path

import numpy as np

from benchmarks.json_records import workloads
from benchmarks.json_records.plain_loop import run_plain_loop
from benchmarks.keyed_count import measure_cpu_times_s
from streamscale.autoscaler.settings import JobSettings
from streamscale.checkpoint.reader import CommitReader, read_output
from streamscale.cluster.config import NodeSize
from streamscale.cluster.local import LocalCluster, LocalClusterOptions
from streamscale.engine.encoding import decode_batch
from streamscale.storage.factory import open_store
from tests.support.cluster import submit_file, wait_for_state
from tests.support.flink.installation import install_flink

TIMEOUT_S = 60
FLINK_REPEAT_COUNT = 8


def write_events(workload, warmup_path, input_path):
    generator, start_ms = np.random.default_rng(1), workloads.START_MS
    warmup_keys = [] if workload.is_timed else generator.permutation(workload.key_count).tolist()
    with warmup_path.open("w") as file:
        file.writelines(workloads.format_event(key, start_ms, 1 + key % 999, 200, False) for key in warmup_keys)
    weights = np.arange(1.0, workload.key_count + 1) ** -workload.zipf_exponent
    keys = generator.choice(workload.key_count, workload.event_count, p=weights / weights.sum()).tolist()
    sizes = generator.integers(1, 10**6, workload.event_count).tolist()
    with input_path.open("w") as file:
        for index, (key, size) in enumerate(zip(keys, sizes, strict=True)):
            time_ms = start_ms + index // workloads.EVENTS_PER_MS
            file.write(workloads.format_event(key, time_ms, size, 200 if size % 10 else 503))
        # These advance the watermark past every timer and window.
        file.writelines(workloads.format_event(key, start_ms + 100_000, 1, 503) for key in range(4))


def run_streamscale(parameters, paths, output_counts):
    """Append each of paths, and wait for its output. Return the CPU seconds for the last, and all output records."""
    (input_directory := paths[0].with_name("input")).mkdir()
    options = LocalClusterOptions(node_size=NodeSize(slot_count=1, memory_mb=4096), min_nodes=1, max_nodes=1)
    with LocalCluster(paths[0].with_name("cluster"), options) as cluster:
        client, parameters = cluster.create_client(), parameters | {"input": str(input_directory)}
        name = submit_file(client, Path(__file__).with_name("job.py"), parameters, settings=JobSettings(paused=True))
        wait_for_state(client, name)
        location = client.get_output_location(name)
        store, parts = open_store(location.store_url), []
        reader = CommitReader(store, location.shard, name)
        for path, output_count in zip(paths, np.cumsum(output_counts), strict=True):
            start_s, deadline_s = sum(measure_cpu_times_s()[:2]), time.monotonic() + TIMEOUT_S
            with (input_directory / "events.jsonl").open("ab") as file:
                file.write(path.read_bytes())
            while sum(part.info.record_count for part in parts) < output_count:
                status = client.get_job(name).status if time.monotonic() > deadline_s else None
                assert status is None, f"fewer than {output_count} output records after {TIMEOUT_S} s: {status}"
                time.sleep(0.1)
                parts += [part for each in reader.read_commits() if each.checkpoint for part in each.checkpoint.outputs]
        cpu_s = sum(measure_cpu_times_s()[:2]) - start_s
        return cpu_s, [record for part in parts for record in decode_batch(read_output(store, part)).to_records()]


def run_bytewax(python_path, name, paths):
    (input_path := paths[0].with_name("all.jsonl")).write_bytes(b"".join(map(Path.read_bytes, paths)))
    (output_path := input_path.with_name("output.jsonl")).touch()
    cpu_s = subprocess.check_output([python_path, "-m", f"{__package__}.bytewax_job", name, input_path, output_path])
    return float(cpu_s), list(map(json.loads, output_path.read_text().splitlines()))


def measure_flink(name, paths, event_count):
    """Return the CPU seconds for event_count events, once the JVM has compiled the job."""
    home, directory = install_flink(), paths[0].parent
    options = re.findall(r"--add-\w+=\S+", (home / "conf" / "config.yaml").read_text())
    source_path, class_path = Path(__file__).with_name("FlinkJob.java"), f"{home}/lib/*:{directory}"
    subprocess.run(["javac", "-proc:none", "-cp", class_path, "-d", directory, source_path], check=True)
    command = ["java", "-Xmx3g", *options, f"-Djava.io.tmpdir={directory}", "-cp", class_path, "FlinkJob"]
    output = subprocess.check_output(
        [*command, name, *paths, str(FLINK_REPEAT_COUNT * event_count), directory], text=True
    )
    return event_count * float(re.search(r"^cpu_s (\S+)$", output, re.MULTILINE)[1])


def measure_workload(name, arguments, directory):
    workload, paths = workloads.WORKLOADS[name], [directory / "warmup.jsonl", directory / "measured.jsonl"]
    workload = workload._replace(event_count=arguments.event_count or workload.event_count)
    write_events(workload, *paths)
    limit_s, *outputs = run_plain_loop(name, *paths)
    if arguments.flink:
        cpu_s = measure_flink(name, paths, workload.event_count)
    elif arguments.bytewax_python:
        cpu_s, records = run_bytewax(arguments.bytewax_python, name, paths)
    else:
        parameters = {"workload": name} | ({"collections": "true"} if arguments.collections else {})
        cpu_s, records = run_streamscale(parameters, paths, list(map(len, outputs)))
    if not arguments.flink:
        assert workloads.compute_output_digest(records) == workloads.compute_output_digest(outputs[0] + outputs[1])
    thousands = workload.event_count / 1000
    print(f"{name}: {thousands / cpu_s:.1f} (plain loop {thousands / limit_s:.0f})", flush=True)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("workloads", nargs="+", choices=workloads.WORKLOADS)
    parser.add_argument("--collections", action="store_true", help="use MapState or ListState")
    parser.add_argument("--event-count", type=int, help="the length of the backlog, instead of the workload's own")
    parser.add_argument("--bytewax-python", help="measure Bytewax, with this interpreter that has it and msgspec")
    parser.add_argument("--flink", action="store_true", help="measure struct, dict or list in Java on Flink's RocksDB")
    arguments = parser.parse_args()
    os.environ["PYTHONPATH"] = os.pathsep.join(filter(None, [os.environ.get("PYTHONPATH"), os.getcwd()]))
    for name in arguments.workloads:
        with tempfile.TemporaryDirectory() as directory:
            measure_workload(name, arguments, Path(directory))


if __name__ == "__main__":
    main()
