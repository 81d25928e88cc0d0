"""Prepares a run: its scenario, its hosts and its credentials, in a directory that every host gets."""

import shutil
import tomllib
from pathlib import Path

import msgspec
import tomli_w

from streamscale.scenario.reader import read_scenario
from streamscale.transport.certificates import create_certificates

SOURCE_PATH = Path(__file__).resolve().parents[2] / "scenarios" / "largest-job.toml"
FLEET_PATH = SOURCE_PATH.with_name("4000-jobs.toml")
PLAN_NAME, SCENARIO_NAME, CREDENTIALS_NAME = "plan.json", "scenario.toml", "credentials"
DAY_S = 86400
PEAK_TIME_SCALE = 10
WARMUP_S = 30

# The defaults of the options of `prepare`. At full size, operators wait, so that 20 slots fit on 6 cores.
SIZES = {
    "tenth": {"fraction": 0.1, "cost_mode": "cpu", "node_slots": 4, "node_memory_mb": 14000},
    "full": {"fraction": 1.0, "cost_mode": "wait", "node_slots": 20, "node_memory_mb": 22000},
    "fleet": {"fraction": 1.0, "cost_mode": "cpu", "node_slots": 4, "node_memory_mb": 14000},
}


class Plan(msgspec.Struct):
    control_host: str
    store_hosts: list[str]  # the first holds only the manifest log
    agent_hosts: list[str]
    store_weights: list[int]  # one for each server of a host with bundles
    base_port: int
    coordinator_hosts: list[str] = []  # without any, the control host runs the coordinators
    is_traced: bool = True

    def get_role(self, host):
        roles = {self.control_host: "control"}
        roles |= dict.fromkeys(self.store_hosts, "store") | dict.fromkeys(self.agent_hosts, "agent")
        roles |= dict.fromkeys(self.coordinator_hosts, "coordinator")
        if host not in roles:
            raise SystemExit(f"--host is {host!r}, which is not one of the plan's {len(roles)} hosts")
        return roles[host]

    def list_store_servers(self, host):
        """Return the port and the weight of each server on a store host."""
        weights = [1] if host == self.store_hosts[0] else self.store_weights
        return list(enumerate(weights, self.base_port + 3))


def read_plan(run_directory):
    return msgspec.json.decode((run_directory / PLAN_NAME).read_bytes(), type=Plan)


def build_scenario(options):
    """Return the largest job with its rate and keys times options.fraction, at its peak or through a day."""
    scenario = tomllib.loads(SOURCE_PATH.read_text())
    (job,) = scenario["jobs"]
    (source,) = job["sources"]
    job["per_record"] = options.per_record
    source["peak_rate"] *= options.fraction
    for table in (source, *job["operators"]):
        if "key_count" in table:
            table["key_count"] = round(table["key_count"] * options.fraction)
        if "state_bytes_per_key" in table:
            table["state_bytes_per_key"] = round(table["state_bytes_per_key"] * options.state_fraction)
        if "cost_us" in table:
            table["cost_mode"] = options.cost_mode
    _set_cluster(scenario, options)
    scenario.update(duration_s=options.duration_s, warmup_s=min(WARMUP_S, options.duration_s / 4))
    if options.day:
        del scenario["target_utilization"]
        source["curve"] = Path(source["curve"]).name
        scenario.update(name="day", time_scale=DAY_S / (options.duration_s - scenario["warmup_s"]))
    else:
        del source["curve"], source["curve_start_s"]
        scenario.update(name="evening-peak", time_scale=PEAK_TIME_SCALE)
        scenario["cluster"]["node_startup_s"] = 0
    scenario["events"] = [
        {"at_s": at_s, "duration_s": duration_s, "action": "scale_traffic", "target": source["name"], "value": factor}
        for at_s, duration_s, factor in options.traffic
    ]
    return scenario


def build_fleet_scenario(options):
    """Return the fleet with its number of jobs times options.fraction, through a day."""
    scenario = tomllib.loads(FLEET_PATH.read_text())
    for job in scenario["jobs"]:
        job["count"], job["per_record"] = round(job["count"] * options.fraction), options.per_record
        job["sources"][0]["curve"] = Path(job["sources"][0]["curve"]).name
    scenario["jobs"] = [job for job in scenario["jobs"] if job["count"]]
    _set_cluster(scenario, options)
    warmup_s = min(scenario["warmup_s"], options.duration_s / 4)
    scenario.update(
        duration_s=options.duration_s, warmup_s=warmup_s, time_scale=DAY_S / (options.duration_s - warmup_s)
    )
    return scenario


def _set_cluster(scenario, options):
    scenario["cluster"].update(
        max_nodes=len(options.agent_hosts),
        slots_per_node=options.node_slots,
        memory_per_node_mb=options.node_memory_mb,
        disk_per_node_mb=options.node_disk_mb,
    )


def prepare_run(options):
    for name, default in SIZES[options.size].items():
        if getattr(options, name) is None:
            setattr(options, name, default)
    hosts = [options.control_host, *options.store_hosts, *options.coordinator_hosts, *options.agent_hosts]
    is_fleet = options.size == "fleet"
    if len(set(hosts)) < len(hosts) or len(options.coordinator_hosts if is_fleet else options.store_hosts[1:]) < 1:
        raise SystemExit("expected distinct hosts, and --coordinator-hosts for the fleet or else two --store-hosts")
    directory = options.run_directory
    directory.mkdir(parents=True)
    scenario = build_fleet_scenario(options) if is_fleet else build_scenario(options)
    if curve_name := scenario["jobs"][0]["sources"][0].get("curve"):
        shutil.copy(SOURCE_PATH.parent / "curves" / curve_name, directory)
    (directory / SCENARIO_NAME).write_text(tomli_w.dumps(scenario))
    read_scenario(directory / SCENARIO_NAME)
    plan = Plan(
        options.control_host,
        options.store_hosts,
        options.agent_hosts,
        options.store_weights,
        options.base_port,
        options.coordinator_hosts,
        is_traced=not is_fleet,
    )
    (directory / PLAN_NAME).write_bytes(msgspec.json.encode(plan))
    create_certificates(directory / CREDENTIALS_NAME, [options.control_host])
