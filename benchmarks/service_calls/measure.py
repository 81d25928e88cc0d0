"""Run job.py under the autoscaler against a local service, and check its output's order. Prints one JSON line.

PYTHONPATH selects the checkout that is measured. One without async functions needs --mode blocking.
"""

import argparse
import asyncio
import json
import tempfile
import time
from pathlib import Path

from aiohttp import web

from benchmarks.keyed_count import measure_cpu_times_s
from streamscale.checkpoint.reader import CommitReader, read_output
from streamscale.cluster.config import NodeSize
from streamscale.cluster.local import LocalCluster, LocalClusterOptions
from streamscale.records.encoding import decode_batch
from streamscale.storage.factory import open_store
from tests.support.cluster import submit_file, wait_for_state

KEY_COUNT = 1000


def append_events(path, rate, start_s, first_index, end_index):
    """Append the event with index i at the Unix time start_s + i / rate."""
    with path.open("a") as file:
        while first_index < end_index:
            time.sleep(0.05)
            indexes = range(first_index, min(end_index, int((time.time() - start_s) * rate)))
            file.writelines(json.dumps({"id": index, "key": index % KEY_COUNT}) + "\n" for index in indexes)
            file.flush()
            first_index += len(indexes)


def measure_job(arguments, address, directory):
    (input_path := directory / "input" / "events.jsonl").parent.mkdir()
    input_path.touch()
    parameters = {"input": str(input_path.parent), "address": address, "mode": arguments.mode}
    warmup_count = arguments.rate * arguments.warmup_s
    event_count = warmup_count + arguments.rate * arguments.duration_s
    with LocalCluster(
        directory / "cluster", LocalClusterOptions(node_size=NodeSize(slot_count=2), max_nodes=6)
    ) as cluster:
        client = cluster.create_client()
        name = submit_file(client, Path(__file__).with_name("job.py"), parameters)
        wait_for_state(client, name)
        start_s = time.time()
        append_events(input_path, arguments.rate, start_s, 0, warmup_count)
        warmup_cpu_s = sum(measure_cpu_times_s()[:2])
        append_events(input_path, arguments.rate, start_s, warmup_count, event_count)
        cores = (sum(measure_cpu_times_s()[:2]) - warmup_cpu_s) / arguments.duration_s
        time.sleep(5)
        result = check_commits(client.get_output_location(name), name, arguments, start_s)
    return result | {"event_count": event_count, "cores": round(cores, 2)}


def check_commits(location, name, arguments, start_s):
    """The slot count and the freshness are the largest after the warm-up."""
    store, next_ids = open_store(location.store_url), list(range(KEY_COUNT))
    reader = CommitReader(store, location.shard, name)
    reply_count = wrong_count = slot_count = max_slot_count = max_freshness_s = 0
    for commit in reader.read_commits():
        if commit.deployment:
            slot_count = len(commit.deployment.assignment.get_slots())
        for part in commit.checkpoint.outputs if commit.checkpoint else ():
            if commit.time_s > start_s + arguments.warmup_s:
                max_slot_count = max(max_slot_count, slot_count)
                max_freshness_s = max(max_freshness_s, commit.time_s - start_s - min(next_ids) / arguments.rate)
            for reply in decode_batch(read_output(store, part)).to_records():
                reply_count += 1
                wrong_count += reply != next_ids[reply % KEY_COUNT]
                next_ids[reply % KEY_COUNT] = reply + KEY_COUNT
    return {
        "reply_count": reply_count,
        "wrong_count": wrong_count,
        "max_slot_count": max_slot_count,
        "max_freshness_s": round(max_freshness_s, 2),
    }


async def run_with_service(arguments, directory):
    async def echo_path(request):
        await asyncio.sleep(arguments.latency_s)
        return web.Response(text=request.path[1:])

    runner = web.ServerRunner(web.Server(echo_path))
    await runner.setup()
    await web.TCPSite(runner, "127.0.0.1", 0, backlog=2048).start()
    try:
        return await asyncio.to_thread(measure_job, arguments, "{}:{}".format(*runner.addresses[0]), directory)
    finally:
        await runner.cleanup()


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--mode", choices=["async", "blocking"], default="async")
    parser.add_argument("--rate", type=int, default=2000, help="calls/s")
    parser.add_argument("--latency-s", type=float, default=0.05)
    parser.add_argument("--warmup-s", type=int, default=20)
    parser.add_argument("--duration-s", type=int, default=40)
    with tempfile.TemporaryDirectory() as directory:
        result = asyncio.run(run_with_service(parser.parse_args(), Path(directory)))
    print(json.dumps(result))
    raise SystemExit(result["wrong_count"] > 0 or result["reply_count"] != result["event_count"])


if __name__ == "__main__":
    main()
