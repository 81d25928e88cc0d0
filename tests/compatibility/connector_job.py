"""A job file with every connector, dataclass state, timers and windows. Environment variables locate its systems."""

import os
from dataclasses import dataclass, field
from pathlib import Path

from streamscale import Job
from streamscale.connectors import JsonLinesSink, JsonLinesSource, KafkaSource, ParquetSink, PostgresSink

TIMER_MS = 1_500_000
WINDOW_SIZE_S = 300
DIRECTORY = Path(os.environ.get("STORED_JOB_DIRECTORY", "."))
SERVERS = os.environ.get("STORED_JOB_SERVERS", "127.0.0.1:1")
DSN = os.environ.get("STORED_JOB_DSN", "postgresql://127.0.0.1:1/unused")
SOURCE_OPTIONS = {"key": "key", "time": "number", "time_format": "s", "max_delay_s": 100, "idle_timeout_s": 3600}


@dataclass
class Payment:
    number: int = 0


@dataclass
class Account:
    balance: int = 0
    payments: list[Payment] = field(default_factory=list)


def add_payment(record, context):
    if context.state is None:
        context.timer_ms = TIMER_MS
    account = context.state or Account()
    context.state = Account(account.balance + record["number"], [*account.payments, Payment(record["number"])])
    yield {"number": record["number"], "balance": context.state.balance, "count": len(context.state.payments)}


def emit_first_payment(context):
    yield {"number": -1 - context.state.payments[0].number, "balance": 0, "count": 0}


job = Job("connectors", key_groups=16)
files = job.source("files", JsonLinesSource(DIRECTORY / "input", **SOURCE_OPTIONS))
accounts = files.process("accounts", add_payment, state=Account, on_timer=emit_first_payment)
accounts.sink("lines", JsonLinesSink(DIRECTORY / "lines"))
accounts.sink("rows", PostgresSink(DSN, "balances"))
topic = job.source("topic", KafkaSource(SERVERS, "events", **SOURCE_OPTIONS))
topic.sink("archive", ParquetSink(DIRECTORY / "parquet", {"number": int}))
topic.window(
    "totals",
    size_s=WINDOW_SIZE_S,
    state=Account,
    add=lambda account, record: Account(account.balance + record["number"]),
    result=lambda window, account: {"key": window.key, "start_ms": window.start_ms, "total": account.balance},
).sink("windows")
