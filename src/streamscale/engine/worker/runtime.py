"""The worker's compute thread: dispatches messages to the current attempt and reports on it."""

import math
import threading
import time

from streamscale.api.context import get_context
from streamscale.api.counters import take_increments
from streamscale.engine.exchange.messages import Handover, LargeChunk, OperatorInput, Records, StateCopy, Transfer
from streamscale.engine.exchange.peers import MessagesLost
from streamscale.engine.state.lent_values import LenderError
from streamscale.engine.worker.attempt import Attempt
from streamscale.engine.worker.early_restore import start_preload
from streamscale.engine.worker.environment import WorkerEnvironment
from streamscale.engine.worker.epoch_guard import EpochOverrun
from streamscale.engine.worker.failures import describe_failure
from streamscale.engine.worker.output_capture import take_printed_lines
from streamscale.engine.worker.restore_monitor import RestoreMonitor
from streamscale.engine.worker.restores import LostLoansError
from streamscale.engine.worker.shifts import download_copies
from streamscale.engine.worker.slot_budget import SlotBudget
from streamscale.engine.worker.work_timer import WorkTimer
from streamscale.protocol.deploy_bases import DeployBases
from streamscale.protocol.worker import (
    CancelPrefetch,
    Commit,
    Deploy,
    DeployRequest,
    DownloadCopies,
    EpochAbandoned,
    Failed,
    FlushSinks,
    LimitDownloads,
    LoansLost,
    MetricsReport,
    PollSources,
    Prefetch,
    Preload,
    Printed,
    Progress,
    SetVariables,
    ShiftDecision,
    SourcesPolled,
    Stalled,
    StartEpoch,
    WorkerCommand,
)

Incoming = WorkerCommand | OperatorInput | StateCopy | MessagesLost

_METRICS_INTERVAL_S = 1.0
# An idle worker delays a report by up to this long, so that it wakes once for the report and the next epoch.
_METRICS_SLACK_S = 0.1
# With StartEpoch.spacing_s, the worker reports by itself once the next command is this late.
_MAX_COMMAND_DELAY_S = 1.5


class WorkerRuntime:
    def __init__(self, environment: WorkerEnvironment, budget: SlotBudget) -> None:
        self._environment = environment
        self._timer = WorkTimer(environment, budget)
        self._attempt_number = -1
        # None before the first Deploy and after a failure.
        self._attempt: Attempt | None = None
        self._restore_monitor: RestoreMonitor | None = None
        self._bases = DeployBases()
        # From peers that got their Deploy first.
        self._early_messages: list[Incoming] = []
        self._metrics_due_s = math.inf
        self._spacing_s = 0.0  # of the latest epoch or poll, until the report that follows it
        self._stall_reason = ""

    def handle_message(self, message: Incoming) -> None:
        try:
            if message.attempt > self._attempt_number:
                if not isinstance(message, Deploy):
                    self._early_messages.append(message)
                elif deploy := self._bases.expand_deploy(message):
                    self._deploy_attempt(deploy)
                else:
                    self._environment.emit(DeployRequest(message.attempt))
            elif message.attempt == self._attempt_number and self._attempt is not None:
                self._dispatch_message(self._attempt, message)
        except LostLoansError:
            self._environment.emit(LoansLost(self._attempt_number))
        except (Exception, SystemExit) as error:
            self._fail_attempt(error)

    def run_next_task(self) -> float:
        """Do one step of work, and return the monotonic time of the next unless a message arrives first."""
        try:
            self._report_progress()
            task_due_s = math.inf if self._attempt is None else self._attempt.run_next_task()
            if self._attempt and self._restore_monitor:
                self._restore_monitor.report_progress()
            if self._spacing_s and self._attempt and task_due_s > time.monotonic():
                self._report_long_epoch(self._attempt)
            return min(self._metrics_due_s + _METRICS_SLACK_S, task_due_s)
        except EpochOverrun as overrun:
            self._environment.marker.set_operator("")
            self._environment.emit(EpochAbandoned(self._attempt_number, str(overrun)))
            self._close_attempt()
            return 0.0
        except LenderError as error:
            self._environment.marker.set_operator("")
            self._environment.emit(Failed(self._attempt_number, str(error), unreachable_address=error.address))
            self._close_attempt()
            return 0.0
        except (Exception, SystemExit) as error:
            self._fail_attempt(error)
            return 0.0

    def _dispatch_message(self, attempt: Attempt, message: Incoming) -> None:
        match message:
            case Records() | LargeChunk() | Handover() | Transfer():
                attempt.tasks.receive_message(message)
            case StateCopy():
                attempt.received_copies.append(message)
            case StartEpoch():
                attempt.start_epoch(message)
                self._expect_report(message.spacing_s)
                self._bases.add_generation(attempt.number, attempt.plan.assignment, attempt.plan.addresses)
            case ShiftDecision():
                attempt.apply_decision(message)
            case DownloadCopies():
                download_copies(self._environment, message)
            case PollSources():
                self._environment.emit(SourcesPolled(attempt.number, message.poll_number, attempt.poll_sources()))
                self._expect_report(message.spacing_s)
            case Commit():
                attempt.apply_commit(message)
            case FlushSinks():
                attempt.flusher.start_final_flush()
            case Prefetch():
                attempt.start_prefetch(message)
            case LimitDownloads():
                self._environment.limit_downloads(message.limit)
            case CancelPrefetch():
                attempt.cancel_prefetch()
            case Preload():
                start_preload(self._environment, attempt.plan, message)
            case SetVariables():
                get_context().variables = message.variables
            case MessagesLost() if message.epoch > attempt.committed_epoch:
                reason = f"connection to worker {message.address} lost: {message.reason}"
                self._environment.emit(Failed(attempt.number, reason, unreachable_address=message.address))
            case MessagesLost():
                attempt.report_lost_copies(message)

    def _deploy_attempt(self, deploy: Deploy) -> None:
        self._close_attempt()
        # Without this, a lender could not tell its borrowers' segments from those of an attempt that it has missed.
        for store in self._environment.stores.values() if deploy.checkpoint_attempt == self._attempt_number else ():
            store.commit(deploy.epoch)
        self._attempt_number, self._stall_reason = deploy.attempt, ""
        self._metrics_due_s = time.monotonic() + _METRICS_INTERVAL_S
        addresses, shared_segments = dict(deploy.addresses), deploy.segments if deploy.shares_reads else []
        self._bases.add_generation(deploy.attempt, deploy.assignment, addresses)
        self._environment.preloading_reader.stop_preload()
        self._environment.segment_reader.route_segments(
            shared_segments, deploy.assignment, addresses, self._environment.graph
        )
        self._restore_monitor = RestoreMonitor(self._environment, deploy.attempt)
        get_context().variables, get_context().submitted_at_s = deploy.variables, deploy.submitted_at_s
        get_context().submitted_files = deploy.submitted_files
        self._environment.limit_downloads(deploy.download_limit)
        self._attempt = Attempt(self._environment, deploy, self._timer, self._report_progress)
        early_messages, self._early_messages = self._early_messages, []
        for message in early_messages:
            self.handle_message(message)

    def _close_attempt(self) -> None:
        if self._attempt is not None:
            self._attempt.close()
            self._attempt = None

    def _fail_attempt(self, error: BaseException) -> None:
        reason = describe_failure(error, self._environment.marker.operator)
        self._environment.marker.set_operator("")
        self._report_printed_lines()
        is_exhausted = isinstance(error.__cause__ or error, MemoryError)
        self._environment.emit(Failed(self._attempt_number, reason, is_persistent=True, is_exhausted=is_exhausted))
        self._close_attempt()
        # The exception may have interrupted an update of the local state, so the next attempt restores all of it.
        self._environment.close_stores()

    def _report_printed_lines(self) -> None:
        if lines := take_printed_lines():
            self._environment.emit(Printed(self._attempt_number, lines))

    def _expect_report(self, spacing_s: float) -> None:
        self._spacing_s = spacing_s
        if spacing_s:
            self._metrics_due_s = time.monotonic() + _METRICS_INTERVAL_S
        else:
            self._metrics_due_s = min(self._metrics_due_s, time.monotonic() + _METRICS_INTERVAL_S)

    def _report_long_epoch(self, attempt: Attempt) -> None:
        """Report right after the work, so that the arrivals and the busy time cover the same records."""
        self._metrics_due_s = 0.0
        attempt.meter.charge_overhead()
        self._report_progress(polls_sources=False)
        self._metrics_due_s, self._spacing_s = time.monotonic() + self._spacing_s + _MAX_COMMAND_DELAY_S, 0.0

    def _report_progress(self, polls_sources: bool = True) -> None:
        """Send the periodic reports that are due. The agent takes their absence for a hang."""
        now_s, attempt, environment = time.monotonic(), self._attempt, self._environment
        if now_s < self._metrics_due_s:
            return
        # Whole wall-clock seconds align the measurements of all workers.
        self._metrics_due_s = now_s + _METRICS_INTERVAL_S + 0.01 - (time.time() + 0.01) % _METRICS_INTERVAL_S
        setup_operator, is_overdue = environment.setups.get_running_setup()
        if is_overdue:
            environment.marker.write_name(setup_operator)
            threading.Event().wait()  # A thread cannot be stopped, so the agent must end the process as hung.
        if setup_operator:
            environment.emit(Progress(self._attempt_number, setup_operator, is_setup=True))
        self._report_printed_lines()
        if attempt is None:
            environment.emit(MetricsReport(self._attempt_number, 0, {}))
            return
        if operator := attempt.measure_running_tasks():
            environment.emit(Progress(attempt.number, operator))
        elif operator := attempt.find_blocked_operator():
            environment.marker.write_name(operator)
            return
        generation = attempt.plan.assignment.generation
        for index in attempt.readers.keys() & attempt.plan.operators.keys() if polls_sources else ():
            attempt.readers[index].poll_end_offsets()
        metrics = attempt.meter.build_metrics(attempt.readers, environment.stores)
        work = attempt.meter.build_work(environment.slot)
        environment.emit(MetricsReport(attempt.number, generation, metrics, work, counters=take_increments()))
        if (stall_reason := attempt.get_stall_reason()) != self._stall_reason:
            self._stall_reason = stall_reason
            environment.emit(Stalled(attempt.number, stall_reason))
