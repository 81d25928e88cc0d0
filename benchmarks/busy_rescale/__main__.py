"""Measure what a start and a live rescale cost a busy job, on limited links. docs/bench.md describes the figures.

python -m benchmarks.with_minio python -m benchmarks.busy_rescale --fraction 0.3 --state-fraction 10

The job is the first part of scenarios/noisy/noisy-peak.toml.
"""

import argparse
import asyncio
import os
import shutil
import tempfile
import tomllib
from dataclasses import replace
from pathlib import Path

import tomli_w
import uvloop

from benchmarks.busy_rescale import links
from benchmarks.busy_rescale.analysis import print_analysis
from benchmarks.full_size import tracing
from benchmarks.full_size.trace_archive import pack_trace, read_tables
from streamscale.logs import configure_logging
from streamscale.scenario.bench.cluster import start_local_cluster
from streamscale.scenario.bench.progress import ProgressDisplay
from streamscale.scenario.bench.results import build_measurements
from streamscale.scenario.bench.run import BenchRun
from streamscale.scenario.bench.wrapping import wrap_modules
from streamscale.scenario.reader import read_scenario
from streamscale.scenario.report import build_report

PACKAGE_DIRECTORY = Path(__file__).resolve().parent
SOURCE_PATH = PACKAGE_DIRECTORY.parents[1] / "scenarios" / "noisy" / "noisy-peak.toml"
DRIVER_HOOKS = {module: hooks for module, hooks in tracing.HOOKS.items() if ".bench." in module}


def build_scenario(options):
    scenario = tomllib.loads(SOURCE_PATH.read_text())
    (job,), cluster = scenario["jobs"], scenario["cluster"]
    operators = [each for each in job["operators"] if each["name"] in options.operators]
    for table, upstream in zip(operators, ["events", *(each["name"] for each in operators)], strict=False):
        table["inputs"][0]["from"] = upstream
        table["cost_us"] *= options.cost_factor
        if "state_bytes_per_key" in table:
            table["state_bytes_per_key"] = round(table["state_bytes_per_key"] * options.state_fraction)
            table["state_update_bytes"] = round(table["state_bytes_per_key"] * options.update_fraction)
    sink = {"name": "store", "kind": "sink", "inputs": [{"from": operators[-1]["name"], "partitioning": "forward"}]}
    job.update(operators=[*operators, sink], key_groups=options.key_groups)
    (source,) = job["sources"]
    source.update(peak_rate=source["peak_rate"] * options.fraction, partitions=options.key_groups // 8)
    for table in (source, *operators):
        if "key_count" in table:
            table["key_count"] = round(table["key_count"] * options.fraction)
    scenario["events"] = [
        {"at_s": float(at_s), "action": "kill", "target": role, "duration_s": 3} for role, at_s in options.kill
    ]
    scenario["events"] += [{"at_s": at_s, "action": "pause", "target": "node"} for at_s in options.silence_at_s]
    speeds_name = cluster.pop("node_speeds")
    if options.noisy:
        cluster["node_speeds"] = str(SOURCE_PATH.with_name(speeds_name))
    cluster.update(node_startup_s=0, slots_per_node=options.node_slots)
    scenario.update(duration_s=options.duration_s, warmup_s=0, target_utilization=options.utilization)
    return scenario


async def drive_run(run, options, link_directory):
    (name,), client = run.traces, run.cluster.client
    while not run.shards:
        await asyncio.sleep(0.05)
    links.enable_links(link_directory, [rate * 1e6 for rate in options.host_mb_s], options.node_mb_s * 1e6)
    while not run.samples:
        await asyncio.sleep(0.05)
    await run.timer.sleep_until(options.rescale_at_s)
    parallelism = run.traces[name].parallelisms[-1]
    target = {group: round(count * options.scale) for group, count in parallelism.items()}
    await asyncio.to_thread(client.rescale_job, name, target)


async def execute_run(run, options, link_directory):
    async def keep_paused(_start_time_s):
        pass

    run._submitter.start_autoscaling = keep_paused
    async with asyncio.TaskGroup() as tasks:
        driver = tasks.create_task(drive_run(run, options, link_directory))
        await run.execute()
        driver.cancel()


def build_parser():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    add = parser.add_argument
    add("--store", required=True, help="an s3:// URL")
    add("--output", type=Path, help="keeps the logs and the trace")
    add("--operators", nargs="+", default=["parse", "deduplicate", "sessions", "enrich"], help="they form a chain")
    add("--fraction", type=float, default=0.3, help="multiplies the rate and the keys")
    add("--state-fraction", type=float, default=10, help="multiplies the bytes per key")
    add("--update-fraction", type=float, default=0, help="of its key's bytes, which each record rewrites")
    add("--cost-factor", type=float, default=1)
    add("--key-groups", type=int, default=2048)
    add("--node-slots", type=int, default=4)
    add("--utilization", type=float, default=0.75)
    add("--noisy", action="store_true", help="play the measured speeds of shared hosts")
    add("--host-mb-s", type=float, nargs="+", default=[150, 150, 150, 30], help="the link of each store host")
    add("--node-mb-s", type=float, default=100)
    add("--scale", type=float, default=1.1, help="multiplies the parallelism of each forward group")
    add("--rescale-at-s", type=float, default=15)
    add("--kill", nargs=2, action="append", default=[], metavar=("ROLE", "AT_S"), help="a node or the coordinator")
    add("--silence-at-s", type=float, action="append", default=[], help="a node stops, and is replaced")
    add("--duration-s", type=float, default=60)
    add("--constants", default="{}", help='replaces constants, as in {"graph.transfer.MAX_PEER_COPY_BYTES": 0}')
    return parser


def main():
    options = build_parser().parse_args()
    configure_logging("bench")
    with tempfile.TemporaryDirectory() as name:
        directory = Path(name)
        (link_directory := directory / "links").mkdir()
        os.environ.update(tracing.build_tracing_environment(directory / "trace"))
        os.environ.update({links.DIRECTORY_VARIABLE: str(link_directory), links.OVERRIDES_VARIABLE: options.constants})
        if options.kill or options.silence_at_s:
            os.environ[links.MOVES_VARIABLE] = "1"
        os.environ["PYTHONPATH"] = os.pathsep.join(map(str, [PACKAGE_DIRECTORY / "preload", SOURCE_PATH.parents[2]]))
        wrap_modules(DRIVER_HOOKS)
        (directory / "scenario.toml").write_text(tomli_w.dumps(build_scenario(options)))
        scenario = read_scenario(directory / "scenario.toml")
        scenario = replace(scenario, jobs=[replace(job, reads_payloads=True) for job in scenario.jobs])
        with start_local_cluster(scenario, directory / "cluster", store_url=options.store) as cluster:
            run = BenchRun(scenario, cluster, "default", "live", ProgressDisplay(options.duration_s, True))
            uvloop.run(execute_run(run, options, link_directory))
        pack_trace(directory / "trace", output_directory := options.output or directory / "output")
        shutil.copytree(directory / "cluster" / "logs", output_directory / "logs", dirs_exist_ok=True)
        print_analysis(read_tables(output_directory), run)
        print("MB by store host:", *(round(each / 1e6) for each in links.count_host_bytes(link_directory)))
        report = build_report(scenario, build_measurements(run))
        print("Violations:", {name: count for name, count in report["violations"].items() if count})


if __name__ == "__main__":
    main()
