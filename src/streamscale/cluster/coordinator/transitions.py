"""A job's transition table, and the condition that ends each state. No I/O.

recovery:         Waiting -> Launching -> Running
live rescale:     Running -> Reserving -> Prefetching -> Switching -> Running
large scale-up:   the same, after Reserving -> Prefetching -> Switching -> Reserving for its interim assignment
restart rescale:  Running -> Reserving -> Stopping -> Relaunching -> Restoring -> Running
starved worker:   Running -> Reserving -> Launching -> Running
first placement:  Waiting -> Placing -> Launching -> Running
"""

from collections.abc import Callable
from typing import Any

from msgspec.structs import replace

from streamscale.cluster.coordinator.attempt import Attempt
from streamscale.cluster.coordinator.context import JobContext
from streamscale.cluster.coordinator.epochs.attempt_phases import SwitchComplete, SwitchScheduled
from streamscale.cluster.coordinator.recovery.launch import LAUNCH_TIMEOUT_S, Launch
from streamscale.cluster.coordinator.rescaling.prefetch import PrefetchRounds
from streamscale.cluster.coordinator.rescaling.rescale import Rescale
from streamscale.cluster.coordinator.states import (
    AttemptEnded,
    Event,
    Launching,
    PhaseDone,
    Placing,
    Prefetching,
    RecoveryPlanned,
    Relaunching,
    RescaleFailed,
    RescalePlanned,
    Reserving,
    Restoring,
    Running,
    State,
    Stopping,
    Switching,
    Waiting,
    WithLaunch,
    WithRescale,
    WorkerStarved,
)


def _launch_recovery(context: JobContext, _state: Waiting, event: RecoveryPlanned, now_s: float) -> Launching:
    return Launching(Launch(context, event.deployment, now_s))


def _start_attempt(context: JobContext, state: Launching, _event: PhaseDone, now_s: float) -> Running:
    return Running(Attempt(context, state.launch.previous, lazy_restore=True, now_s=now_s))


def _start_placing(context: JobContext, _state: Waiting, event: RescalePlanned, now_s: float) -> Placing:
    return Placing(Rescale(context, event.request, "restart", event.target, None, now_s))


def _launch_placement(context: JobContext, state: Placing, _event: PhaseDone, now_s: float) -> Launching:
    return Launching(Launch(context, state.rescale.deployment, now_s, state.rescale.build_outcome("completed", now_s)))


def _abandon_worker(context: JobContext, state: Reserving, _event: WorkerStarved, now_s: float) -> Launching:
    state.attempt.shifts.end_rescale()
    outcome = replace(state.rescale.build_outcome("completed", now_s), mode="restart")
    return Launching(Launch(context, state.rescale.deployment, now_s, outcome))


def _start_rescale(context: JobContext, state: Running, event: RescalePlanned, now_s: float) -> Reserving:
    return Reserving(
        state.attempt, Rescale(context, event.request, event.request.mode, event.target, state.attempt, now_s)
    )


def _prepare_move(context: JobContext, state: Reserving, _event: PhaseDone, now_s: float) -> Prefetching | Stopping:
    attempt, rescale = state.attempt, state.rescale
    if rescale.record.mode == "restart":
        attempt.stop_after_checkpoint()
        rescale.enter_phase("stop", now_s)
        return Stopping(attempt, rescale)
    attempt.prepare_rescale(target := rescale.interim or rescale.target)
    if not rescale.interim:
        rescale.enter_phase("prefetch", now_s)
    return Prefetching(
        attempt, rescale, PrefetchRounds(context, attempt.assignment, target, attempt.shifts.rescale, now_s)
    )


def _start_switch(_context: JobContext, state: Prefetching, _event: PhaseDone, now_s: float) -> Switching:
    rescale = state.rescale
    switch = SwitchScheduled(rescale.interim or rescale.target, state.prefetch.epoch, state.prefetch.has_peer_copies)
    state.attempt.schedule_switch(switch, bool(rescale.interim))
    if not rescale.interim:
        rescale.add_moved_bytes(state.prefetch.get_loaded_bytes())
        rescale.enter_phase("switch", now_s)
    return Switching(state.attempt, state.rescale)


def _commit_switch(_context: JobContext, state: Switching, _event: PhaseDone, now_s: float) -> Running | Reserving:
    attempt, rescale = state.attempt, state.rescale
    assert isinstance(attempt.phase, SwitchComplete)
    if rescale.interim:
        rescale.commit_interim(now_s)
        return Reserving(attempt, rescale)
    rescale.record_handover(attempt.phase.checkpoint)
    rescale.enter_phase("commit", now_s)
    attempt.commit_switch(rescale.deployment, rescale.build_outcome("completed", now_s), now_s)
    return Running(attempt)


def _relaunch(context: JobContext, state: Stopping, _event: PhaseDone, now_s: float) -> Relaunching:
    rescale = state.rescale
    rescale.add_moved_bytes(sum(context.measurements.state_bytes.values()))
    rescale.enter_phase("restore", now_s)
    return Relaunching(Launch(context, rescale.deployment, now_s, rescale.record), rescale)


def _start_restore(context: JobContext, state: Relaunching, _event: PhaseDone, now_s: float) -> Restoring:
    return Restoring(Attempt(context, state.launch.previous, lazy_restore=False, now_s=now_s), state.rescale)


def _complete_restart(_context: JobContext, state: Restoring, _event: PhaseDone, now_s: float) -> Running:
    state.rescale.complete(now_s)
    return Running(state.attempt)


def _cancel_placing(_context: JobContext, state: Placing, event: RescaleFailed, now_s: float) -> Waiting:
    state.rescale.abort(event.reason, now_s, event.outcome)
    return Waiting()


def _cancel_reservation(_context: JobContext, state: Reserving, event: RescaleFailed, now_s: float) -> Running:
    state.rescale.abort(event.reason, now_s, event.outcome)
    return Running(state.attempt)


def _cancel_prefetch(_context: JobContext, state: Prefetching, event: RescaleFailed, now_s: float) -> Running:
    state.attempt.cancel_rescale()
    state.rescale.add_moved_bytes(state.prefetch.get_loaded_bytes())
    state.rescale.abort(event.reason, now_s)
    return Running(state.attempt)


def _end_attempt(_context: JobContext, _state: State, _event: AttemptEnded, _now_s: float) -> Waiting:
    return Waiting()


def _abort_prefetch(context: JobContext, state: Prefetching, event: AttemptEnded, now_s: float) -> Waiting:
    _cancel_prefetch(context, state, RescaleFailed(event.reason), now_s)
    return Waiting()


def _abort_rescale(_context: JobContext, state: WithRescale, event: AttemptEnded, now_s: float) -> Waiting:
    state.rescale.abort(event.reason, now_s)
    return Waiting()


def _end_applied_rescale(_context: JobContext, state: WithRescale, _event: AttemptEnded, now_s: float) -> Waiting:
    state.rescale.complete(now_s)
    return Waiting()


# (state, event) -> the function that makes the change and returns the next state. Any other pair is an error.
TRANSITIONS: dict[tuple[type[State], type[Event]], Callable[[JobContext, Any, Any, float], State]] = {
    (Waiting, RecoveryPlanned): _launch_recovery,
    (Waiting, RescalePlanned): _start_placing,
    (Waiting, AttemptEnded): _end_attempt,
    (Launching, PhaseDone): _start_attempt,
    (Launching, AttemptEnded): _end_attempt,
    (Running, RescalePlanned): _start_rescale,
    (Running, AttemptEnded): _end_attempt,
    (Placing, PhaseDone): _launch_placement,
    (Placing, RescaleFailed): _cancel_placing,
    (Placing, AttemptEnded): _abort_rescale,
    (Reserving, PhaseDone): _prepare_move,
    (Reserving, WorkerStarved): _abandon_worker,
    (Reserving, RescaleFailed): _cancel_reservation,
    (Reserving, AttemptEnded): _abort_rescale,
    (Prefetching, PhaseDone): _start_switch,
    (Prefetching, RescaleFailed): _cancel_prefetch,
    (Prefetching, AttemptEnded): _abort_prefetch,
    (Switching, PhaseDone): _commit_switch,
    (Switching, AttemptEnded): _abort_rescale,
    (Stopping, PhaseDone): _relaunch,
    (Stopping, AttemptEnded): _abort_rescale,
    (Relaunching, PhaseDone): _start_restore,
    (Relaunching, AttemptEnded): _end_applied_rescale,
    (Restoring, PhaseDone): _complete_restart,
    (Restoring, AttemptEnded): _end_applied_rescale,
}


def poll_state(context: JobContext, state: State, now_s: float) -> Event | None:
    """Do the work of state that is possible at now_s. Return the event that ends the state, if there is one."""
    if isinstance(state, WithRescale) and (reason := state.rescale.describe_timeout(now_s)):
        return RescaleFailed(reason) if is_abortable(state) else AttemptEnded(reason)
    is_done = False
    match state:
        case WithLaunch(launch=launch):
            is_done, workers = launch.request_workers(now_s) or now_s >= launch.deadline_s, context.workers
            if is_done and (node_ids := frozenset(workers.unanswered_nodes | workers.refusals.keys())):
                reason = workers.describe_refusals() or f"workers did not start within {LAUNCH_TIMEOUT_S:g} s"
                return AttemptEnded(reason, refusing_nodes=node_ids)
        case Placing(rescale=rescale) | Reserving(rescale=rescale):
            if refusal := rescale.reserve_workers(now_s):
                return RescaleFailed(refusal, "refused")
            is_done = rescale.is_reserved()
            if not is_done and rescale.is_worker_starved(now_s):
                return WorkerStarved()
        case Prefetching(rescale=rescale, prefetch=prefetch):
            is_done = prefetch.advance_rounds(now_s)
            if prefetch.failure:
                return RescaleFailed(prefetch.failure)
            if is_done and (refusal := rescale.describe_disk_error()):
                return RescaleFailed(refusal, "refused")
        case Switching(attempt=attempt):
            is_done = isinstance(attempt.phase, SwitchComplete)
        case Stopping(attempt=attempt):
            is_done = has_stopped(attempt)
        case Restoring(attempt=attempt):
            is_done = attempt.has_checkpoint
    return PhaseDone() if is_done else None


def has_stopped(attempt: Attempt) -> bool:
    """Return whether the attempt's last checkpoint is committed and, unless a sink is stalled, published."""
    return attempt.is_stopped() and (attempt.is_stalled() or not attempt.has_unpublished_output())


def is_abortable(state: State) -> bool:
    """Return whether state has a rescale that can end without a rollback."""
    return (type(state), RescaleFailed) in TRANSITIONS
