"""Hooks that make each process of a run of one job append events to a file in $TRACE_DIRECTORY.

HOOKS names every internal of the product that the analysis depends on. A field that ends in _s is in seconds.
"""

import os
import threading
import time
import zlib
from collections import Counter, defaultdict
from pathlib import Path

import msgspec

from streamscale.scenario.bench.wrapping import wrap_on_import

DIRECTORY_VARIABLE = "TRACE_DIRECTORY"
FLUSH_INTERVAL_S = 4.0
EPOCH_TIME_NAMES = ("start_s", "command_s", "input_s", "transfer_s")
MAX_AGE_S = 60.0
PACKAGE_DIRECTORY = Path(__file__).resolve().parent


def build_tracing_environment(trace_directory):
    trace_directory.mkdir(parents=True, exist_ok=True)
    paths = [str(PACKAGE_DIRECTORY / "preload"), str(PACKAGE_DIRECTORY.parent.parent), os.environ.get("PYTHONPATH")]
    return {DIRECTORY_VARIABLE: str(trace_directory.resolve()), "PYTHONPATH": os.pathsep.join(filter(None, paths))}


def append_events(trace_directory, events):
    with Path(trace_directory, f"{os.getpid()}.jsonl").open("ab") as file:
        file.write(msgspec.json.encode(events) + b"\n")


def write_event(kind, **fields):
    """For rare events, from any thread."""
    append_events(os.environ[DIRECTORY_VARIABLE], [(kind, {"time_s": time.time(), **fields})])


class WorkerTrace:
    """Buffers the events of a worker's compute thread."""

    def __init__(self):
        self.node_id, self.slot = "", None
        self.events = []
        self.totals = Counter()
        self.arrival_times_s = {}  # of the latest input, by (attempt, epoch, operator index)
        self.started_operators = set()  # in this attempt
        self.epochs = defaultdict(dict)  # by epoch: the fields of its "epoch" event so far
        self._flushed = {}

    def add_event(self, kind, **fields):
        self.events.append((kind, {"time_s": time.time(), "node": self.node_id, **fields}))

    def flush_if_due(self):
        if time.monotonic() < self._flushed.get("duration_s", 0) + FLUSH_INTERVAL_S:
            return
        schedstat_path = Path("/proc/thread-self/schedstat")
        counters = {
            "duration_s": time.monotonic(),
            "process_cpu_s": time.process_time(),
            "core_wait_s": int(schedstat_path.read_text().split()[1]) / 1e9 if schedstat_path.exists() else 0.0,
            "thread_cpu_s": time.thread_time(),
            **{name: self.totals[name] for name in ("task_s", "task_cpu_s", "operator_s", "budget_s")},
        }
        if self._flushed:
            self.add_event("worker", **{name: value - self._flushed[name] for name, value in counters.items()})
        append_events(os.environ[DIRECTORY_VARIABLE], self.events)
        self.events, self._flushed = [], counters


worker = WorkerTrace()


def trace_task(process_task):
    def run_task(attempt, task, *arguments):
        totals, command, index = worker.totals, task.epoch.command, task.operator_index
        start_s, start_cpu_s = time.time(), time.thread_time()
        operator_s, record_count = totals["operator_s"], totals["record_count"]
        process_task(attempt, task, *arguments)
        task_s, cpu_s = time.time() - start_s, time.thread_time() - start_cpu_s
        totals["task_s"] += task_s
        totals["task_cpu_s"] += cpu_s
        if type(task).__name__ == "ProcessOwnTask":  # The epoch's path goes through the wait that follows it.
            return
        arrival_s = worker.arrival_times_s.pop((command.attempt, command.epoch, index), start_s)
        if index not in worker.started_operators:
            worker.started_operators.add(index)
            worker.add_event("first_task", attempt=command.attempt, operator=index)
        if command.is_checkpoint:
            worker.add_event(
                "task",
                attempt=command.attempt,
                epoch=command.epoch,
                operator=index,
                queue_s=max(0.0, start_s - arrival_s),
                task_s=task_s,
                cpu_s=cpu_s,
                operator_s=totals["operator_s"] - operator_s,
                record_count=totals["record_count"] - record_count,
            )
        fields = worker.epochs[command.epoch]
        fields["value_wait_s"] = fields.get("value_wait_s", 0.0) + attempt._timer.download_wait_s
        _trace_epoch(task.epoch, index, start_s, arrival_s, cpu_s, totals["record_count"] - record_count)
        worker.flush_if_due()

    return run_task


def _trace_epoch(epoch, operator_index, start_s, arrival_s, cpu_s, record_count):
    """A worker's event for an epoch has the age of everything that its first task waited for."""
    fields = worker.epochs[epoch.command.epoch]
    if "start_s" not in fields:
        fields.update(start_s=start_s, operator=operator_index, cpu_s=0.0, record_count=record_count)
        fields["input_s"] = arrival_s if arrival_s < start_s else 0.0
    fields["cpu_s"] += cpu_s
    if epoch.unprocessed_count == 0:
        fields, now_s = worker.epochs.pop(epoch.command.epoch), time.time()
        # A missing time gets an age beyond that of any cause.
        ages_s = {name: min(MAX_AGE_S, now_s - fields.get(name, 0.0)) for name in EPOCH_TIME_NAMES}
        worker.add_event(
            "epoch",
            epoch=epoch.command.epoch,
            address=_hash_address(epoch.plan.addresses[worker.slot]),
            sender=fields.get("sender", 0),
            **{
                name: fields.get(name, 0)
                for name in ("operator", "cpu_s", "value_wait_s", "record_count", "read_bytes")
            },
            **ages_s,
        )


def _hash_address(address):
    return zlib.crc32(address.encode())


def trace_operator_cost(spend_time):
    def spend_traced_time(cost, record_count):
        start_s = time.monotonic()
        spend_time(cost, record_count)
        worker.totals["operator_s"] += time.monotonic() - start_s
        worker.totals["record_count"] += record_count

    return spend_traced_time


def call_after(record_call):
    """Return a wrapper that passes a method's result and its positional arguments to record_call."""

    def wrap_method(method):
        def call_method(*arguments, **options):
            record_call(result := method(*arguments, **options), *arguments)
            return result

        return call_method

    return wrap_method


def record_deploy(_result, _attempt, environment, deploy, *_):
    worker.node_id, worker.slot = environment.slot.node_id, environment.slot
    worker.epochs.clear()
    worker.started_operators.clear()
    worker.add_event("deploy", attempt=deploy.attempt)


def record_budget_wait(wait_s, *_):
    worker.totals["budget_s"] += wait_s


def record_arrival(_result, _network, message, *_):
    if type(message).__name__ in ("Records", "LargeChunk"):
        worker.arrival_times_s[message.attempt, message.epoch, message.operator_index] = time.time()
    elif type(message).__name__ == "Transfer":
        worker.epochs[message.epoch].update(transfer_s=time.time(), sender=_hash_address(message.sender))


def record_command(_result, _attempt, command):
    worker.epochs[command.epoch]["command_s"] = time.time()


def record_read_bytes(content, *_):
    """The reads are on other threads, so they count for the epoch that runs next."""
    if epochs := list(worker.epochs):
        fields = worker.epochs.get(min(epochs), {})
        fields["read_bytes"] = fields.get("read_bytes", 0) + len(content)


def trace_store_read(get_ranges):
    def read_traced_ranges(store, path, ranges):
        start_s, chunks = time.time(), get_ranges(store, path, ranges)
        if worker.slot:
            write_event(
                "read",
                node=worker.node_id,
                thread=threading.current_thread().name.partition("_")[0],
                object=zlib.crc32(path.encode()),
                duration_s=time.time() - start_s,
                size_kb=sum(map(len, chunks)) >> 10,
                range_count=len(ranges),
            )
        return chunks

    return read_traced_ranges


def record_admission(_result, _tracker, start, *_):
    write_event("admission", epoch=start.epoch, is_checkpoint=start.is_checkpoint, has_shift=bool(start.shift))


def record_report(completed_epoch, _tracker, node_id, report, *_):
    if completed_epoch:
        write_event("completion", node=node_id, epoch=report.epoch)
    if report.segments or report.outputs:
        write_event("upload", node=node_id, attempt=report.attempt, epoch=report.epoch)


def record_graph(_result, _trace, job, *_):
    for index, operator in enumerate(job.graph.operators):
        upstreams = " ".join(edge.upstream for edge in operator.inputs)
        group = job.graph.group_names[operator.name]
        write_event("operator", index=index, name=operator.name, group=group, upstreams=upstreams)


def record_commit(_result, trace, commit, *_):
    if checkpoint := commit.checkpoint:
        write_event(
            "commit",
            attempt=commit.attempt,
            epoch=checkpoint.epoch,
            cut_time_s=checkpoint.cut_time_s,
            event_count=trace.count_covered(),
            state_bytes=sum(checkpoint.state_bytes.values()),
            segment_bytes=sum(segment.location.length for segment in checkpoint.segments),
        )
    if (rescale := commit.rescale) and rescale.ended_at_s and rescale.old_parallelism:
        names, times_s = zip(*rescale.phases, ("", rescale.ended_at_s), strict=True)
        phases = zip(names, times_s, times_s[1:], strict=False)
        write_event(
            "rescale",
            start_time_s=rescale.started_at_s,
            duration_s=rescale.ended_at_s - rescale.started_at_s,
            outcome=rescale.outcome,
            subtasks=f"{sum(rescale.old_parallelism.values())} to {sum(rescale.new_parallelism.values())}",
            moved_bytes=rescale.bytes_moved,
            phases=", ".join(f"{name} {end_s - start_s:.1f}" for name, start_s, end_s in phases),
        )


def record_progress(_result, _display, sample):
    write_event(
        "progress",
        run_time_s=sample.time_s,
        source_rate=sample.source_rate,
        freshness_s=sample.freshness_s,
        node_count=sample.node_count,
        subtask_count=sum(sample.parallelism.values()),
    )


HOOKS = {
    "streamscale.engine.worker.attempt": {
        "Attempt.__init__": call_after(record_deploy),
        "Attempt._process_task": trace_task,
        "Attempt.start_epoch": call_after(record_command),
    },
    "streamscale.engine.exchange.value_reads": {"ValueClient.read_values": call_after(record_read_bytes)},
    "streamscale.engine.exchange.shared_reads": {"SharedSegmentReader.get_ranges": trace_store_read},
    "streamscale.engine.worker.slot_budget": {"SlotBudget.charge_busy_time": call_after(record_budget_wait)},
    "streamscale.engine.exchange.peers": {"PeerNetwork._receive_message": call_after(record_arrival)},
    "streamscale.cluster.coordinator.epochs.acknowledgements": {
        "EpochTracker.open_epoch": call_after(record_admission),
        "EpochTracker.add_report": call_after(record_report),
    },
    "streamscale.scenario.synthetic.costs": {"OperatorCost.spend_time": trace_operator_cost},
    "streamscale.scenario.bench.trace": {
        "JobTrace.__init__": call_after(record_graph),
        "JobTrace.add_commit": call_after(record_commit),
    },
    "streamscale.scenario.bench.progress": {"ProgressDisplay.show_sample": call_after(record_progress)},
}


def install_hooks():
    wrap_on_import(HOOKS)
