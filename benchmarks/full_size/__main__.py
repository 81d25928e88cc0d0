"""Run the largest job or a fleet on many machines, and show where the time goes. docs/bench.md has the steps."""

import argparse
import os
import subprocess
import sys
import tempfile
from pathlib import Path

from benchmarks.full_size.analysis import print_analysis
from benchmarks.full_size.fleet_analysis import print_fleet_analysis
from benchmarks.full_size.host import pack_results, run_host
from benchmarks.full_size.plan import SIZES, prepare_run
from benchmarks.full_size.trace_archive import pack_trace
from benchmarks.full_size.tracing import build_tracing_environment
from streamscale.cluster.config import DEFAULT_API_PORT


def trace_command(options):
    with tempfile.TemporaryDirectory() as directory:
        environment = os.environ | build_tracing_environment(Path(directory))
        exit_status = subprocess.run(options.command, env=environment).returncode
        pack_trace(Path(directory), options.output)
    return exit_status


def add_command(subparsers, name, function, description):
    parser = subparsers.add_parser(name, help=description, description=description)
    parser.set_defaults(run=function)
    return parser.add_argument


def build_parser():
    parser = argparse.ArgumentParser(prog="python -m benchmarks.full_size", description=__doc__)
    subparsers = parser.add_subparsers(required=True)

    add = add_command(subparsers, "prepare", prepare_run, "write the scenario, the hosts and the credentials of a run")
    add("size", choices=SIZES, help="sets the defaults of the options that have none")
    add("run_directory", type=Path, help="a new directory, which every host then needs")
    add("--control-host", required=True)
    add("--store-hosts", nargs="+", required=True, help="the first holds only the manifest log")
    add("--coordinator-hosts", nargs="+", default=[], help="each runs four; otherwise the control host runs two")
    add("--agent-hosts", nargs="+", required=True)
    add(
        "--store-weights",
        type=int,
        nargs="+",
        default=[13, 4],
        help="each store host has one server for each of these shares",
    )
    add("--base-port", type=int, default=DEFAULT_API_PORT, help="the first of three ports, plus one per store weight")
    add("--duration-s", type=float, default=300)
    add("--day", action="store_true", help="play a day with default settings, instead of the peak at 0.75")
    add("--traffic", type=float, nargs=3, action="append", default=[], metavar=("AT_S", "DURATION_S", "FACTOR"))
    add("--fraction", type=float, help="multiplies the rate and the keys, or the number of jobs")
    add("--state-fraction", type=float, default=1, help="multiplies the bytes per key")
    add("--cost-mode", choices=("cpu", "wait"))
    add("--per-record", action="store_true", help="per-record functions, which hold the GIL")
    add("--node-slots", type=int)
    add("--node-memory-mb", type=int)
    add("--node-disk-mb", type=int, default=22000)

    add = add_command(subparsers, "start", run_host, "run this host's roles, until the process is terminated")
    add("run_directory", type=Path)
    add("--host", required=True, help="this host's name in the plan")
    add("--bind-host", help="the IP address to listen on; --host by default")
    add("--directory", type=Path, required=True, help="for this host's data, logs and trace")
    add(
        "--store-directory",
        dest="store_directories",
        type=Path,
        action="append",
        default=[],
        help="of each further server",
    )

    add = add_command(subparsers, "pack", pack_results, "write this host's trace and logs to a small directory")
    add("directory", type=Path, help="the --directory of start")
    add("output", type=Path)
    add("--checkpoint-stride", type=int, default=1, metavar="N", help="keep the tasks of one in N checkpoints")

    add = add_command(subparsers, "trace", trace_command, "trace `streamscale bench` on this machine")
    add("output", type=Path, help="gets the packed trace")
    add("command", nargs=argparse.REMAINDER)

    add = add_command(subparsers, "analyze", print_analysis, "print tables of where the time went")
    add("directory", type=Path, help="has the packed traces of all hosts, at any depth")
    add("--period", dest="periods", type=float, nargs=2, action="append", metavar=("FROM_S", "TO_S"))
    add("--target-s", type=float, default=5, help="the freshness target")

    add = add_command(subparsers, "analyze-fleet", print_fleet_analysis, "print a fleet's nodes and cores over time")
    add("directory", type=Path, help="has the packed results of all hosts, at any depth")
    return parser


if __name__ == "__main__":
    arguments = build_parser().parse_args()
    sys.exit(arguments.run(arguments))
