"""Runs one host's roles of benchmarks.multi_host, as the plan assigns them, and packs their results."""

import gzip
import sys
import time
from pathlib import Path

from benchmarks.full_size.host_sampling import HostSampler
from benchmarks.full_size.plan import CREDENTIALS_NAME, SCENARIO_NAME, read_plan
from benchmarks.full_size.trace_archive import pack_trace
from benchmarks.full_size.tracing import append_events, build_tracing_environment
from streamscale.cluster.server_process import ServerProcess
from streamscale.scenario.reader import read_scenario

SAMPLE_INTERVAL_S = 4.0
MAX_LOG_BYTES = {"control": 40_000_000, "coordinator": 3_000_000, "agent": 100_000, "store": 20_000}
COORDINATORS_PER_HOST = 4
TRACE_NAME, ROLE_NAME = "trace", "role"


def list_commands(options):
    """Return the arguments of benchmarks.multi_host for each of this host's processes, by the name of its log."""
    run_directory, directory = options.run_directory.resolve(), options.directory.resolve()
    plan, table = read_plan(run_directory), read_scenario(run_directory / SCENARIO_NAME).table
    size = [
        f"--node-slots={table.cluster.slots_per_node}",
        f"--node-memory-mb={table.cluster.memory_per_node_mb:.0f}",
        f"--node-disk-mb={table.cluster.disk_per_node_mb:.0f}",
    ]
    match plan.get_role(options.host):
        case "store":
            servers, directories = plan.list_store_servers(options.host), [directory, *options.store_directories]
            if len(directories) < len(servers):
                raise SystemExit(f"a host with {len(servers)} store servers needs {len(servers) - 1} --store-directory")
            commands = {
                f"store-{port}": ["store", f"--store-port={port}", f"--directory={each.resolve() / 'store'}"]
                for (port, _), each in zip(servers, directories, strict=False)
            }
        case "coordinator":
            commands = {
                f"coordinator-{index}": ["coordinator", f"--directory={directory}", f"--id={options.host}-{index}"]
                for index in range(COORDINATORS_PER_HOST)
            }
        case "agent":
            commands = {"agent": ["agent", f"--directory={directory / 'agent'}", f"--id={options.host}", *size]}
        case _:
            controller = [
                f"--time-scale={table.time_scale}",
                f"--max-nodes={table.cluster.max_nodes}",
                f"--pool-startup-delay-s={table.cluster.node_startup_s / table.time_scale}",
            ]
            bench = [f"--agent-id={host}" for host in plan.agent_hosts]
            if plan.coordinator_hosts:
                controller.append("--coordinator-count=0")
            else:
                bench.append(f"--samples={directory / 'summaries.log'}")
            commands = {
                "summaries": ["control", f"--directory={directory}", *size, *controller],
                "bench": ["bench", f"--directory={directory / 'bench'}", *bench, str(run_directory / SCENARIO_NAME)],
            }
    common = [
        f"--host={options.host}",
        f"--bind-host={options.bind_host or options.host}",
        f"--control-host={plan.control_host}",
        f"--base-port={plan.base_port}",
        f"--credentials={run_directory / CREDENTIALS_NAME}",
        *(
            f"--store-host={host}:{port},{weight}"
            for host in plan.store_hosts
            for port, weight in plan.list_store_servers(host)
        ),
    ]
    return {name: [*command, *common] for name, command in commands.items()}


def run_host(options):
    """Run until the process is terminated, which also ends the roles."""
    commands, directory = list_commands(options), options.directory.resolve()
    role = (plan := read_plan(options.run_directory)).get_role(options.host)
    environment = build_tracing_environment(directory / TRACE_NAME)
    if not plan.is_traced:
        environment = {"PYTHONPATH": str(Path(__file__).resolve().parents[2])}
    environment["MINIO_PROMETHEUS_AUTH_TYPE"] = "public"
    (directory / ROLE_NAME).write_text(role)
    processes = {
        name: ServerProcess(
            [sys.executable, "-m", "benchmarks.multi_host", *command], directory / f"{name}.log", environment
        )
        for name, command in commands.items()
    }
    ports = [port for port, _ in plan.list_store_servers(options.host)] if role == "store" else []
    sampler = HostSampler(options.host, role, directory, [f"http://{options.host}:{port}" for port in ports])
    running_names = set(processes)
    while True:
        append_events(directory / TRACE_NAME, [("host", sampler.take_sample())])
        for name in sorted(running_names):
            if not processes[name].is_running():
                running_names.remove(name)
                print(f"{name} has exited; see {directory / name}.log", flush=True)
        time.sleep(SAMPLE_INTERVAL_S)


def pack_results(options):
    """Write this host's trace, the ends of its logs and the report to options.output. The run may continue."""
    directory, output_directory = options.directory, options.output
    pack_trace(directory / TRACE_NAME, output_directory, options.checkpoint_stride)
    max_bytes = MAX_LOG_BYTES[(directory / ROLE_NAME).read_text()]
    for path in directory.glob("*.log"):
        (output_directory / f"{path.name}.gz").write_bytes(gzip.compress(path.read_bytes()[-max_bytes:]))
    for path in directory.glob("bench/report.*"):
        (output_directory / path.name).write_bytes(path.read_bytes())
