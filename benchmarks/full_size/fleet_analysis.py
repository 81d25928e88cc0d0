"""Prints the cores that each role used during a fleet's run, its store requests, and why jobs were late."""

import gzip
import itertools
import json
import re
from collections import Counter, defaultdict

import numpy as np

from benchmarks.full_size.analysis import group_rows, print_table
from benchmarks.full_size.host_sampling import CPU_MODES, PROCESS_ROLES, REQUEST_APIS
from benchmarks.full_size.plan import FLEET_PATH
from benchmarks.full_size.trace_archive import read_tables
from streamscale.scenario.reader import read_scenario

ROW_COUNT = 21
COLUMNS = (*PROCESS_ROLES, "steal")
EPISODE_ROW_COUNT = 60
# A host's counters are read over this time before an episode begins, and until its peak at the latest.
CAUSE_WINDOW_S = 8.0
SATURATED_FRACTION = 0.95
SLOW_STEAL_FRACTION = 0.1


class Hosts:
    """The hosts' samples. Times are seconds from the start of the run."""

    def __init__(self, directory, start_time_s):
        self.samples = {host: rows for (host,), rows in group_rows(read_tables(directory)["host"], "host").items()}
        self._start_time_s = start_time_s

    def list_hosts(self, role):
        return [host for host, rows in self.samples.items() if rows.role[0] == role]

    def compute_rates(self, host, column, edges_s):
        rows = self.samples[host]
        return np.diff(np.interp(self._start_time_s + np.array(edges_s), rows.time_s, rows[column])) / np.diff(edges_s)

    def measure_load(self, host, edges_s):
        """Return the fractions of the host's time that were not idle, and that were stolen."""
        rates = {mode: self.compute_rates(host, f"{mode}_s", edges_s)[0] for mode in CPU_MODES}
        total = sum(rates.values()) or 1.0
        return 1 - (rates["idle"] + rates["iowait"]) / total, rates["steal"] / total


def print_fleet_analysis(options):
    if (report_path := next(options.directory.rglob("report.json"), None)) is None:
        raise SystemExit(f"there is no report.json below {options.directory}; pack the control host after bench exits")
    report = json.loads(report_path.read_text())
    hosts = Hosts(options.directory, report["start_time_s"])
    print_timeline(report, hosts)
    print_moves(options.directory)
    print_late_episodes(report, hosts)
    mean_node_count = report["node_seconds"] / (report["duration_s"] - report["warmup_s"])
    print(f"\nMean nodes: {mean_node_count:.1f} of {report['static_node_count']}")
    print_request_cost(report, hosts, mean_node_count)
    for key in ("freshness", "rescales", "violations"):
        print(f"{key}: {json.dumps(report[key])}")


def print_timeline(report, hosts):
    edges_s, rows = np.linspace(0, report["duration_s"], ROW_COUNT + 1), []
    totals = {
        name: sum(hosts.compute_rates(host, name, edges_s) for host in hosts.samples)
        for name in (*(f"{each}_s" for each in COLUMNS), "puts")
    }
    for index, (from_s, to_s) in enumerate(itertools.pairwise(edges_s)):
        points = [each for each in report["timeline"] if from_s <= each["t_s"] <= to_s]
        late_jobs = {
            each["job"] for each in report["late_episodes"] if each["start_s"] < to_s and each["end_s"] > from_s
        }
        loads = [hosts.measure_load(host, (from_s, to_s))[0] for host in hosts.list_hosts("agent")]
        rows.append(
            [
                f"{from_s:.0f}",
                f"{np.mean([each['source_rate'] for each in points]):,.0f}",
                f"{np.mean([each['node_count'] for each in points]):.1f}",
                f"{max(loads):.0%}",
                f"{max(each['freshness_s'] for each in points):.1f}",
                len(late_jobs),
                f"{totals['puts'][index]:.0f}",
                *(f"{totals[f'{name}_s'][index]:.2f}" for name in COLUMNS),
            ]
        )
    header = ["From", "Input/s", "Nodes", "Busiest node", "Worst freshness", "Late jobs", "PUT/s"]
    print_table([*header, *(f"Cores: {name}" for name in COLUMNS)], rows)


def print_moves(directory):
    """Count the rescales and migrations in the controller's log. It repeats an entry whose figures change."""
    entries = {}
    for path in directory.rglob("controller.log.gz"):
        for line in gzip.decompress(path.read_bytes()).splitlines():
            if line.startswith(b'{"time"') and line.endswith(b"}"):
                entry = json.loads(line)
                if entry.get("action") in ("rescale", "migrate"):
                    entries[entry["entry_id"]] = entry
    durations_s = defaultdict(list)
    for entry in entries.values():
        key = (re.sub(r"\d[\d.]*", "N", entry[name]) for name in ("reason", "outcome", "outcome_reason"))
        durations_s[tuple(key)].append(entry["duration_s"] or 0.0)
    rows = [[len(each), *key, f"{np.median(each):.1f}", f"{max(each):.1f}"] for key, each in durations_s.items()]
    print_table(["Moves", "Reason", "Outcome", "Because", "Median s", "Longest s"], sorted(rows, reverse=True))


def find_cause(episode, hosts):
    """Return the most probable cause, the node that it refers to, and that node's busy and stolen fractions."""
    edges_s = (episode["start_s"] - CAUSE_WINDOW_S, min(episode["end_s"], episode["start_s"] + CAUSE_WINDOW_S))
    loads = [(*hosts.measure_load(node, edges_s), node) for node in episode["node_ids"] if node in hosts.samples]
    busy_fraction, steal_fraction, node = max(loads, default=(0.0, 0.0, ""))
    if episode["log_s"] > max(episode["checkpoint_s"], episode["input_wait_s"] / 3):
        bench_cores = sum(hosts.compute_rates(host, "bench_s", edges_s)[0] for host in hosts.list_hosts("control"))
        cause = "bench is saturated" if bench_cores > SATURATED_FRACTION else "slow log write"
    elif steal_fraction > SLOW_STEAL_FRACTION:
        cause = "slow host"
    elif busy_fraction > SATURATED_FRACTION:
        cause = "saturated node"
    elif episode["rescale_reason"]:
        cause = "rescale"
    else:
        cause = "slow checkpoint" if episode["checkpoint_s"] > episode["input_wait_s"] else "backlog or late epoch"
    return cause, node, busy_fraction, steal_fraction


def print_late_episodes(report, hosts):
    """Episodes of one kind of job that share their cause and node, and begin together, are one row."""
    groups = defaultdict(list)
    for episode in report["late_episodes"]:
        if episode["end_s"] > report["warmup_s"] and episode["start_s"] < report["duration_s"]:
            cause, node, *loads = find_cause(episode, hosts)
            location = episode["shard"] if cause == "slow log write" else "" if cause == "bench is saturated" else node
            kind = episode["job"].rpartition("-")[0]
            groups[episode["start_s"] // CAUSE_WINDOW_S, cause, location, kind].append((episode, loads))
    rows, counts, late_s = [], Counter(), Counter()
    for (_, cause, location, kind), members in groups.items():
        total_s = sum(each["end_s"] - each["start_s"] for each, _ in members)
        counts[cause, kind] += len(members)
        late_s[cause, kind] += total_s
        episode, loads = max(members, key=lambda member: member[0]["end_s"] - member[0]["start_s"])
        parts = " + ".join(f"{episode[name]:.1f}" for name in ("input_wait_s", "checkpoint_s", "log_s"))
        cells = [episode["start_s"], episode["end_s"], len(members), episode["job"], cause, location, parts]
        rows.append((total_s, [*cells, *(f"{each:.0%}" for each in loads), episode["rescale_reason"]]))
    header = ["From", "To", "Jobs", "Longest", "Cause", "Where", "Peak: input + checkpoint + log", "Busy", "Stolen"]
    print_table([*header, "Rescale"], sorted(row for _, row in sorted(rows, reverse=True)[:EPISODE_ROW_COUNT]))
    totals = [[*key, counts[key], f"{total_s:.1f}"] for key, total_s in late_s.most_common()]
    print_table(["Cause", "Jobs", "Episodes", "Seconds over the target"], totals)


def print_request_cost(report, hosts, mean_node_count):
    """Nearly all LISTs, and many GETs, are those with which bench follows the logs."""
    edges_s, prices = (report["warmup_s"], report["duration_s"]), read_scenario(FLEET_PATH).table.prices
    rates = {name: sum(hosts.compute_rates(host, name, edges_s)[0] for host in hosts.samples) for name in REQUEST_APIS}
    put_fraction = rates["puts"] * 3.6 * prices.put_or_list_per_1000 / (mean_node_count * prices.node_per_hour)
    counts = ", ".join(f"{rate:.1f} {name}" for name, rate in rates.items())
    print(f"Store requests a second, with those of bench: {counts}. The puts cost {put_fraction:.0%} of the nodes.")
