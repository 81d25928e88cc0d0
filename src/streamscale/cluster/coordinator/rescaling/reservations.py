"""Makes a job's reservations follow its measured load, which changes with traffic even without a rescale."""

import math
import zlib

from msgspec.structs import replace

from streamscale.checkpoint.manifest import SubtaskLoad
from streamscale.cluster.coordinator.attempt import Attempt
from streamscale.cluster.coordinator.context import JobContext
from streamscale.cluster.coordinator.workers import compute_reservations

RESERVATION_UPDATE_INTERVAL_S = 3.0


class ReservationUpdater:
    def __init__(self, context: JobContext, now_s: float) -> None:
        self._context = context
        # Spread over the interval, so that thousands of jobs do not all update their reservations at once.
        phase = zlib.crc32(context.name.encode()) / 2**32
        self._due_s = now_s + phase * RESERVATION_UPDATE_INTERVAL_S

    def update_if_due(self, attempt: Attempt, now_s: float) -> None:
        if now_s < self._due_s:
            return
        self._due_s = now_s + RESERVATION_UPDATE_INTERVAL_S
        context, assignment = self._context, attempt.assignment
        metrics = context.measurements.merge_metrics(context.attempt, assignment.generation, now_s)
        if metrics is None or not attempt.is_ready_for_rescale():
            return
        context.measurements.memory.update_reservation(attempt.get_node_ids(), now_s)
        loads = context.measurements.sample_loads(metrics, context.record.graph, assignment.get_parallelism())
        # The controller plans with a new amount of memory at once, so it must not wait for a sample of the CPU load.
        memory_bytes = context.measurements.memory.reserved_bytes
        loads = {
            group: replace(
                loads.get(group) or context.loads.get(group, SubtaskLoad()), worker_memory_bytes=memory_bytes
            )
            for group in assignment.placement
        }
        if any(_exceeds_load_tolerance(load, context.loads.get(group, SubtaskLoad())) for group, load in loads.items()):
            context.update_loads(loads)
            context.workers.retain_workers(context.attempt, compute_reservations(assignment, context.loads))


def _exceeds_load_tolerance(first: SubtaskLoad, second: SubtaskLoad) -> bool:
    if first.worker_memory_bytes != second.worker_memory_bytes:
        return True
    is_cpu_close = math.isclose(first.cpu, second.cpu, rel_tol=0.1, abs_tol=0.005)
    return not is_cpu_close or not math.isclose(first.state_bytes, second.state_bytes, rel_tol=0.02, abs_tol=1 << 20)
