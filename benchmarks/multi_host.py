"""Run one host's part of a benchmark cluster with etcd, MinIO and TLS, until the process is terminated.

Every host needs the same directory from `streamscale certificates --host CONTROL_HOST`. Arguments that this script
does not know go to the controller, the coordinator, the agent, benchmarks.sampled_bench or
benchmarks.wide_job.
"""

import argparse
import asyncio
import hashlib
import json
import os
import shutil
import signal
import socket
import sys
import time
from contextlib import suppress
from functools import partial
from pathlib import Path

import psutil
import uvloop
from obstore.exceptions import BaseError
from obstore.store import S3Store

from benchmarks.store_sharding import build_sharding_environment
from benchmarks.summary_log import append_summary
from streamscale.cluster.config import DEFAULT_API_PORT
from streamscale.cluster.controller.subscriptions import follow_summaries
from streamscale.cluster.metadata.factory import open_metadata_store
from streamscale.cluster.metadata.local_etcd import ETCD_ENVIRONMENT
from streamscale.cluster.records import NODE_PREFIX
from streamscale.cluster.server_process import ServerProcess
from streamscale.scenario.bench.throttling import Throttle
from streamscale.transport.credentials import load_credentials

STREAMSCALE_COMMAND = [sys.executable, "-m", "streamscale"]
BUCKET = "checkpoints"
POLL_INTERVAL_S = 1.0


def get_store_weights(arguments):
    """Return each store server's share of the bundles, by its endpoint."""
    weights = {}
    for text in arguments.store_hosts:
        address, _, weight = text.partition(",")
        weights[f"http://{address}" + ("" if ":" in address else f":{arguments.base_port + 3}")] = int(weight or 1)
    return weights


def wait_for_stores(arguments):
    for endpoint in get_store_weights(arguments):
        store = S3Store(BUCKET, endpoint=endpoint, client_options={"allow_http": True}, retry_config={"max_retries": 0})
        while True:
            with suppress(BaseError, FileNotFoundError):
                store.list_with_delimiter()
                break
            print(f"Waiting for the store at {endpoint}", file=sys.stderr, flush=True)
            time.sleep(POLL_INTERVAL_S)


def wait_for_controller(arguments):
    while True:
        with suppress(OSError), socket.create_connection((arguments.control_host, arguments.base_port), timeout=5):
            return
        time.sleep(POLL_INTERVAL_S)


async def wait_for_agents(agent_ids, credentials):
    metadata = open_metadata_store(os.environ["STREAMSCALE_METADATA"], credentials)
    while True:
        registered_ids = {entry.key.removeprefix(NODE_PREFIX) for entry in await metadata.list_entries(NODE_PREFIX)}
        if not (missing_ids := [each for each in agent_ids if each not in registered_ids]):
            return await metadata.close()
        print(f"Waiting for {len(missing_ids)} agents:", *missing_ids[:10], file=sys.stderr, flush=True)
        await asyncio.sleep(POLL_INTERVAL_S)


def build_environment(arguments, credentials):
    endpoints = get_store_weights(arguments)
    sharding = build_sharding_environment(endpoints)
    # The client of each server would load the system's certificate authorities, in every new worker.
    sharding |= {"SSL_CERT_FILE": credentials.tls.ca_file, "SSL_CERT_DIR": ""}
    return {
        "STREAMSCALE_CONTROLLER": f"https://{arguments.control_host}:{arguments.base_port}",
        "STREAMSCALE_METADATA": f"etcds://{arguments.control_host}:{arguments.base_port + 1}",
        "STREAMSCALE_STORE": f"s3://{BUCKET}/streamscale",
        "STREAMSCALE_CREDENTIALS": str(arguments.credentials.resolve()),
        "STREAMSCALE_BIND_HOST": arguments.bind_host or arguments.host,
        "STREAMSCALE_ADVERTISE_HOST": arguments.host,
        "AWS_ENDPOINT_URL": next(iter(endpoints)),
        # Like the --no-compat of MinIO, it saves a hash of each upload that S3 would compute on its own machines.
        "AWS_UNSIGNED_PAYLOAD": "true",
        "AWS_ACCESS_KEY_ID": "streamscale",
        "AWS_SECRET_ACCESS_KEY": hashlib.sha256(credentials.token.encode()).hexdigest()[:32],
        "AWS_REGION": "us-east-1",
        **(sharding if len(endpoints) > 1 else {}),
    }


def run_store(arguments, _credentials, _role_arguments):
    address = f"{os.environ['STREAMSCALE_BIND_HOST']}:{arguments.store_port or arguments.base_port + 3}"
    os.environ.update(
        MINIO_ROOT_USER=os.environ["AWS_ACCESS_KEY_ID"],
        MINIO_ROOT_PASSWORD=os.environ["AWS_SECRET_ACCESS_KEY"],
        MINIO_BROWSER="off",
        MINIO_UPDATE="off",
        MINIO_CALLHOME_ENABLE="off",
    )
    directory = arguments.directory / "minio"
    command = ["minio", "--no-compat", "server", f"--address={address}", directory]
    server = ServerProcess(command, arguments.directory / "minio.log")
    while not (directory / ".minio.sys" / "format.json").exists():
        server.verify_running()
        time.sleep(0.1)
    (directory / BUCKET).mkdir(exist_ok=True)
    # MinIO frees deleted objects more slowly than a wide job writes new ones.
    while server.is_running():
        time.sleep(1)
        for path in directory.glob(".minio.sys/tmp/.trash/*"):
            shutil.rmtree(path, ignore_errors=True)


def run_control_plane(arguments, credentials, role_arguments):
    wait_for_stores(arguments)
    client_port, peer_url = arguments.base_port + 1, f"http://127.0.0.1:{arguments.base_port + 2}"
    commands = {
        "etcd": [
            "etcd",
            f"--listen-client-urls=https://{os.environ['STREAMSCALE_BIND_HOST']}:{client_port}",
            f"--advertise-client-urls=https://{arguments.control_host}:{client_port}",
            f"--listen-peer-urls={peer_url}",
            f"--initial-advertise-peer-urls={peer_url}",
            f"--initial-cluster=default={peer_url}",
            f"--cert-file={credentials.tls.certificate_file}",
            f"--key-file={credentials.tls.key_file}",
            f"--trusted-ca-file={credentials.tls.ca_file}",
            "--client-cert-auth",
        ],
        "controller": [*STREAMSCALE_COMMAND, "controller", f"--port={arguments.base_port}", *role_arguments],
    }
    coordinator_ids = [f"coordinator-{index}" for index in range(arguments.coordinator_count)]
    commands |= {name: [*STREAMSCALE_COMMAND, "coordinator", f"--id={name}"] for name in coordinator_ids}
    servers = {
        name: ServerProcess(command, arguments.directory / f"{name}.log", ETCD_ENVIRONMENT)
        for name, command in commands.items()
    }
    while not coordinator_ids:  # The summaries of a fleet would take a core to record.
        signal.pause()
    uvloop.run(
        print_summaries(
            credentials, [psutil.Process(servers[name].pid) for name in coordinator_ids], arguments.directory
        )
    )


async def print_summaries(credentials, coordinators, directory):
    """Print a JSON line for each summary that the controller gets."""

    def print_summary(summary):
        if not summary.placement:
            return
        append_summary(directory / "summaries.jsonl.gz", summary)
        operators = summary.metrics.operators.values() if summary.metrics else ()
        slots = [slot for group_slots in summary.placement.values() for slot in group_slots]
        commit_age_s = summary.time_s - (summary.last_commit_time_s or 0)
        sample = {
            "time_s": time.time(),
            "state": summary.state,
            "attempt": summary.attempt,
            "is_rescaling": summary.rescale is not None,
            "last_commit_time_s": summary.last_commit_time_s,
            "state_bytes": sum(summary.state_bytes.values()),
            "subtask_count": len(slots),
            "worker_count": len(set(slots)),
            "node_count": len({slot.node_id for slot in slots}),
            "reported_operator_instance_count": sum(metrics.subtask_count for metrics in operators),
            "metrics_age_s": max((each.age_s + time.time() - summary.metrics.time_s for each in operators), default=0),
            "commit_latency_s": summary.freshness_s and summary.freshness_s - commit_age_s,
            "coordinator_cpu_s": sum(sum(process.cpu_times()[:2]) for process in coordinators),
        }
        print(json.dumps(sample), flush=True)

    metadata = open_metadata_store(os.environ["STREAMSCALE_METADATA"], credentials)
    await follow_summaries(metadata, credentials, print_summary)


def run_coordinator(arguments, _credentials, role_arguments):
    wait_for_controller(arguments)
    os.execv(sys.executable, [*STREAMSCALE_COMMAND, "coordinator", *role_arguments])


def run_agent(arguments, _credentials, role_arguments):
    (arguments.directory / "process-group").write_text(str(os.getpgrp()))
    wait_for_controller(arguments)
    os.execv(sys.executable, [*STREAMSCALE_COMMAND, "agent", "--data-directory", arguments.directory, *role_arguments])


def run_throttle(arguments, _credentials, role_arguments):
    """Slow the agent of --directory, which must have a process group of its own. Arguments: SPEED DURATION_S."""
    speed, duration_s = map(float, role_arguments)
    send_signal = partial(os.killpg, int((arguments.directory / "process-group").read_text()))
    throttle = Throttle(partial(send_signal, signal.SIGSTOP), partial(send_signal, signal.SIGCONT), speed)
    throttle.start()
    time.sleep(duration_s)
    throttle.stop()


def run_client(module_arguments, arguments, credentials, role_arguments):
    wait_for_controller(arguments)
    uvloop.run(wait_for_agents(arguments.agent_ids, credentials))
    names = ("controller", "metadata", "store", "credentials")
    options = [f"--{name}={os.environ[f'STREAMSCALE_{name.upper()}']}" for name in names]
    command = [sys.executable, "-m", *module_arguments, "--output", arguments.directory]
    os.execv(sys.executable, [*command, *options, *role_arguments])


ROLES = {
    "store": run_store,
    "control": run_control_plane,
    "coordinator": run_coordinator,
    "agent": run_agent,
    "throttle": run_throttle,
    "bench": partial(run_client, ["benchmarks.sampled_bench"]),
    "wide-job": partial(run_client, ["benchmarks.wide_job"]),
    "per-record-bench": partial(run_client, ["benchmarks.state.per_record_bench"]),
}


def main():
    parser = argparse.ArgumentParser(description=__doc__, allow_abbrev=False)
    parser.add_argument("role", choices=ROLES)
    parser.add_argument("--host", required=True, help="the name under which the other hosts reach this one")
    parser.add_argument("--bind-host", help="the IP address to listen on; --host by default")
    parser.add_argument("--control-host", required=True)
    parser.add_argument(
        "--store-host",
        dest="store_hosts",
        action="append",
        required=True,
        metavar="HOST[:PORT][,WEIGHT]",
        help="one or more times; of several, the first holds only the manifest log",
    )
    parser.add_argument("--store-port", type=int, help="of the store role; --base-port + 3 by default")
    parser.add_argument(
        "--coordinator-count", type=int, default=2, help="of the control role; with 0 it prints no summaries"
    )
    parser.add_argument("--agent-id", dest="agent_ids", action="append", default=[], help="a benchmark waits for it")
    parser.add_argument("--base-port", type=int, default=DEFAULT_API_PORT, help="the first of four consecutive ports")
    parser.add_argument("--credentials", type=Path, required=True)
    parser.add_argument("--directory", type=Path, required=True, help="for this role's data and logs")
    arguments, role_arguments = parser.parse_known_args()
    arguments.directory.mkdir(parents=True, exist_ok=True)
    credentials = load_credentials(arguments.credentials)
    os.environ.update(build_environment(arguments, credentials))
    ROLES[arguments.role](arguments, credentials, role_arguments)


if __name__ == "__main__":
    main()
