"""The entry points of bench: run a scenario and return its report."""

import dataclasses
import shutil
import tempfile
import uuid
from contextlib import ExitStack
from pathlib import Path

import uvloop

from streamscale.autoscaler.settings import DEFAULT_RESCALE_MODE, PolicyName
from streamscale.checkpoint.manifest import RescaleMode
from streamscale.cluster.processes import ClusterDirectory
from streamscale.errors import InvalidInputError
from streamscale.logs import configure_logging
from streamscale.scenario.bench.cluster import BenchCluster, start_local_cluster
from streamscale.scenario.bench.faults import needs_local_cluster
from streamscale.scenario.bench.late_episodes import list_late_episodes
from streamscale.scenario.bench.pinning import CorePinner
from streamscale.scenario.bench.progress import ProgressDisplay
from streamscale.scenario.bench.results import build_measurements
from streamscale.scenario.bench.run import BenchRun
from streamscale.scenario.bench.store_latency import add_store_latency
from streamscale.scenario.model import Scenario
from streamscale.scenario.report import Report, build_report
from streamscale.scenario.synthetic.definition import resample_long_curves
from streamscale.storage.directory import DirectoryStore
from streamscale.storage.factory import open_store


@dataclasses.dataclass(frozen=True, kw_only=True)
class BenchOptions:
    policy: PolicyName = "default"
    rescale_mode: RescaleMode | None = None
    is_quiet: bool = False
    # The others apply to a cluster that bench starts.
    use_etcd: bool = False
    store_url: str | None = None
    keep_data: bool = False
    pin_cores: bool = False


def bench_local_cluster(scenario: Scenario, output_directory: Path, options: BenchOptions) -> Report:
    """Run scenario on a new cluster on this machine. Its logs end up in output_directory/logs."""
    table = scenario.table
    pinner = CorePinner(table.cluster) if options.pin_cores else None
    with ExitStack() as stack:
        if table.cluster.store_latency_s:
            stack.enter_context(add_store_latency(options.store_url, table.cluster.store_latency_s, table.seed))
        display = stack.enter_context(ProgressDisplay(scenario.table.duration_s, options.is_quiet))
        directory = Path(tempfile.mkdtemp(prefix="cluster-", dir=output_directory))
        if not options.keep_data:
            stack.callback(shutil.rmtree, directory, ignore_errors=True)
        stack.callback(_copy_logs, ClusterDirectory(directory).logs, output_directory / "logs")
        with start_local_cluster(scenario, directory, options.use_etcd, options.store_url) as cluster:
            if options.store_url and not options.keep_data:
                stack.callback(_delete_objects, cluster.access.store_url)
            run = _execute_run(scenario, dataclasses.replace(cluster, pinner=pinner), options, display)
        return _evaluate_run(run, display)


def bench_running_cluster(scenario: Scenario, cluster: BenchCluster, options: BenchOptions) -> Report:
    """Run scenario on a cluster that has no other jobs, and cancel its jobs afterwards."""
    for event in filter(needs_local_cluster, scenario.events):
        feature = "during_rescale" if event.table.during_rescale else f"action {event.table.action}"
        raise InvalidInputError(f"events[{event.index}]: {feature} needs a cluster that bench starts itself")
    if scenario.table.cluster.store_latency_s or scenario.node_speeds or options.pin_cores:
        raise InvalidInputError(
            "cluster.store_latency_s, cluster.node_speeds and --pin-cores need a cluster that bench starts itself"
        )
    # Submitting the name of an earlier run's job would resume that job.
    suffix = uuid.uuid4().hex[:6]
    jobs = [dataclasses.replace(job, name=f"{job.name}.{suffix}") for job in scenario.jobs]
    with ProgressDisplay(scenario.table.duration_s, options.is_quiet) as display:
        run = _execute_run(dataclasses.replace(scenario, jobs=jobs), cluster, options, display)
        return _evaluate_run(run, display)


def _execute_run(
    scenario: Scenario, cluster: BenchCluster, options: BenchOptions, display: ProgressDisplay
) -> BenchRun:
    jobs = [
        resample_long_curves(dataclasses.replace(job, reads_payloads=True), scenario.table.duration_s)
        for job in scenario.jobs
    ]
    rescale_mode = options.rescale_mode or DEFAULT_RESCALE_MODE
    run = BenchRun(dataclasses.replace(scenario, jobs=jobs), cluster, options.policy, rescale_mode, display)
    configure_logging("bench")
    uvloop.run(run.execute())
    return run


def _evaluate_run(run: BenchRun, display: ProgressDisplay) -> Report:
    display.show_phase("Comparing all committed output with a sequential run")
    start_time_s = run.timer.start_time_s
    episodes = list_late_episodes(run.traces, run.shards, run.scenario.table.freshness_target_s, start_time_s)
    details = {"start_time_s": start_time_s, "late_episodes": list(map(dataclasses.asdict, episodes))}
    return build_report(run.scenario, build_measurements(run)) | details


def _copy_logs(source: Path, destination: Path) -> None:
    if source.exists():
        shutil.copytree(source, destination, dirs_exist_ok=True)


def _delete_objects(store_url: str) -> None:
    store = open_store(store_url)
    if isinstance(store, DirectoryStore):
        # A process that was killed during a write leaves a staged file, which no listing shows.
        shutil.rmtree(store.url, ignore_errors=True)
    else:
        store.delete([stored.path for stored in store.list_objects("")])
