"""Collects a worker's work samples in one generation."""

from streamscale.engine.worker.plan import WorkerPlan
from streamscale.protocol.work_samples import WorkSample, encode_sample


class WorkSampler:
    def __init__(self, plan: WorkerPlan) -> None:
        groups = list(plan.assignment.placement)
        # A job without parallel workers has nothing to shift.
        is_parallel = any(plan.count_workers(group) > 1 for group in groups)
        self._identities = {
            each.group: (plan.assignment.generation, groups.index(each.group), plan.get_worker_index(each.group))
            for each in plan.operators.values()
            if is_parallel
        }
        # By forward group: the fields of WorkSample that follow its identity.
        self._sums: dict[str, list[float]] = {}

    def add_work(
        self, group: str, busy_s: float, record_count: int, read_wait_s: float, value_bytes: tuple[int, int]
    ) -> None:
        """value_bytes is from StateStore.take_value_bytes."""
        self._add_values(group, busy_s, record_count, read_wait_s, 0, 0, 0, 0, *value_bytes)

    def add_transfers(self, group: str, loan_s: float, loan_count: int, return_s: float, return_count: int) -> None:
        self._add_values(group, 0, 0, 0, loan_s, loan_count, return_s, return_count, 0, 0)

    def take_samples(self, epoch: int) -> bytes:
        sums, self._sums = self._sums, {}
        samples = [WorkSample(*self._identities[group], epoch, *each) for group, each in sums.items()]
        return b"".join(map(encode_sample, samples))

    def _add_values(self, group: str, *values: float) -> None:
        if group in self._identities:
            sums = self._sums.get(group)
            self._sums[group] = list(map(float.__add__, sums, values)) if sums else list(map(float, values))
