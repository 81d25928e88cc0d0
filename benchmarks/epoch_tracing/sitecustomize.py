"""With this directory on PYTHONPATH, every process of a cluster writes a trace to $EPOCH_TRACE_DIRECTORY.

benchmarks.epoch_trace summarizes the traces.
"""

import json
import os
import time
from pathlib import Path

from streamscale.scenario.bench.wrapping import wrap_on_import

events = []
totals = {"synthetic_s": 0.0, "budget_wait_s": 0.0, "flush_due_s": 0.0}


def add_event(kind, *fields):
    events.append((kind, now_s := time.time(), *fields))
    if now_s >= totals["flush_due_s"]:
        totals["flush_due_s"] = now_s + 0.5
        core_wait_s = int(Path("/proc/thread-self/schedstat").read_text().split()[1]) / 1e9
        times_s = time.process_time(), time.thread_time(), core_wait_s, totals["synthetic_s"], totals["budget_wait_s"]
        events.append(("times", now_s, kind, *times_s))
        with Path(os.environ["EPOCH_TRACE_DIRECTORY"], f"{os.uname().nodename}-{os.getpid()}.jsonl").open("a") as file:
            file.write(json.dumps(events) + "\n")
        events.clear()


def trace_task(process_task):
    def run_task(attempt, task, *arguments):
        start_s, cpu_s, synthetic_s = time.time(), time.thread_time(), totals["synthetic_s"]
        process_task(attempt, task, *arguments)
        synthetic_s, command = totals["synthetic_s"] - synthetic_s, task.epoch.command
        name, engine_s = task.epoch.plan.operators[task.operator_index].name, time.thread_time() - cpu_s - synthetic_s
        add_event("task", start_s, command.attempt, command.epoch, command.is_checkpoint, name, engine_s, synthetic_s)

    return run_task


def trace_synthetic_work(consume_cpu):
    def run_work(duration_s):
        totals["synthetic_s"] += duration_s
        consume_cpu(duration_s)

    return run_work


def trace_budget(charge_busy_time):
    def charge_time(*arguments):
        totals["budget_wait_s"] += (wait_s := charge_busy_time(*arguments))
        return wait_s

    return charge_time


def trace_result(record_result):
    def wrap_method(method):
        def call_method(*arguments):
            record_result(result := method(*arguments), *arguments)
            return result

        return call_method

    return wrap_method


def record_start(_result, tracker, start, *_):
    running_count = start.epoch - tracker.processed_epoch
    add_event("start", start.attempt, start.epoch, max(start.record_limits.values()), running_count)


def record_completion(epoch, *_):
    if epoch:
        total = epoch.total
        add_event("done", total.attempt, total.epoch, total.total_records_read, total.unread_count, total.work_s)


def record_commit(draft, attempt):
    if draft:
        add_event("commit", attempt._context.attempt, draft.epoch, draft.cut_time_s, draft.unread_since_s)


wrap_on_import(
    {
        "streamscale.engine.worker.attempt": {"Attempt._process_task": trace_task},
        "streamscale.engine.worker.slot_budget": {"SlotBudget.charge_busy_time": trace_budget},
        "streamscale.scenario.synthetic.costs": {"consume_cpu": trace_synthetic_work},
        "streamscale.cluster.agent.node": {"Node.queue_metrics": trace_result(lambda *_: add_event("agent"))},
        "streamscale.cluster.coordinator.epochs.acknowledgements": {
            "EpochTracker.open_epoch": trace_result(record_start),
            "EpochTracker.add_report": trace_result(record_completion),
        },
        "streamscale.cluster.coordinator.attempt": {"Attempt.take_durable_checkpoint": trace_result(record_commit)},
    }
)
