"""Follows the chain of waits backwards through a traced run, and says what each second of it was spent on.

Under a backlog that chain limits the throughput. It needs one forward group per worker, and synchronized clocks.
"""

from collections import Counter, defaultdict

import numpy as np

CAUSES = (
    "CPU",  # of a task that followed its input
    "CPU, queued",  # of a task that the same worker's next epoch waited for
    "no core",  # within tasks: steal time, the run queue, the GIL, or a function that waits
    "between tasks",
    "records in transit",
    "lent values",
    "transfers",
    "commands and reports",
    "no epoch due",
)
# An epoch that starts this soon after another's completion had waited for it.
_ADMISSION_DELAY_S = 0.01


def count_workers_with_several_groups(tasks, operators):
    """The trace has one event per worker and epoch, so the path cannot be followed through such a worker."""
    groups, worker_groups = {row["index"]: row.group for row in operators}, defaultdict(set)
    columns = (tasks[name].tolist() for name in ("node", "process", "attempt", "epoch", "operator"))
    for *key, operator in zip(*columns, strict=True):
        worker_groups[tuple(key)].add(groups[operator])
    return len({key[:2] for key, each in worker_groups.items() if len(each) > 1})


class CriticalPath:
    def __init__(self, tables):
        operators = {row.name: row for row in tables["operator"]}
        self._groups = {row["index"]: row.group for row in operators.values()}
        self._upstream_groups = defaultdict(set)
        for row in operators.values():
            self._upstream_groups[row.group] |= {operators[name].group for name in row.upstreams.split()} - {row.group}
        self._steps = steps = tables["epoch"]
        self._by_worker = {
            key: index for index, key in enumerate(zip(steps.address.tolist(), steps.epoch.tolist(), strict=True))
        }
        # The rows are in the order of their ends, so the last one of each key stays.
        self._last_by_group = {
            (self._groups[operator], epoch): index
            for index, (operator, epoch) in enumerate(zip(steps.operator.tolist(), steps.epoch.tolist(), strict=True))
        }
        self._last_by_epoch = {epoch: index for index, epoch in enumerate(steps.epoch.tolist())}
        self._admissions = dict(zip(tables["admission"].epoch.tolist(), tables["admission"].time_s, strict=True))
        self._completions = tables["completion"]

    def attribute_time(self, from_s, to_s):
        """Return the seconds by group and cause. Where the trace has a gap, the path resumes before it."""
        times_s, steps, end_s = Counter(), self._steps, to_s
        while (index := int(steps.time_s.searchsorted(end_s)) - 1) >= 0 and steps.time_s[index] > from_s:
            is_queued = False
            while index is not None and steps.time_s[index] > from_s:
                end_s = min(end_s, steps.time_s[index] - steps.start_s[index]) - 0.001
                index, is_queued = self._follow_step(steps[index], is_queued, times_s)
        return times_s

    def _follow_step(self, step, is_queued, times_s):
        """Add the step's time and its wait. Return the index of what it waited for, and whether that is a queue."""
        steps, group, epoch = self._steps, self._groups[step.operator], int(step.epoch)
        times_s[group, "CPU, queued" if is_queued else "CPU"] += step.cpu_s
        times_s[group, "lent values"] += step.value_wait_s
        times_s[group, "no core"] += step.start_s - step.cpu_s - step.value_wait_s
        previous = self._by_worker.get((step.address, epoch - 1))
        previous_age_s = np.inf if previous is None else step.time_s - steps.time_s[previous]
        age_s = min(previous_age_s, step.command_s, step.input_s, step.transfer_s)
        times_s[group, "between tasks"] += age_s - step.start_s
        time_s = step.time_s - age_s
        if age_s == previous_age_s:
            return previous, True
        if age_s == step.transfer_s:
            index, cause = self._by_worker.get((step.sender, epoch - 1)), "transfers"
        elif age_s == step.input_s:
            indexes = [self._last_by_group.get((each, epoch), -1) for each in self._upstream_groups[group]]
            index, cause = (max(indexes) if min(indexes, default=-1) >= 0 else None), "records in transit"
        else:
            index, time_s = self._follow_admission(group, epoch, time_s, times_s)
            cause = "commands and reports"
        if index is not None:
            times_s[group, cause] += time_s - steps.time_s[index]
        return index, False

    def _follow_admission(self, group, epoch, time_s, times_s):
        """Return the last step of the epoch whose completion this one's start followed, and the time of that start."""
        times_s[group, "commands and reports"] += time_s - self._admissions.get(epoch, time_s)
        while epoch in self._admissions:
            time_s = self._admissions[epoch]
            completion = self._completions[max(0, self._completions.time_s.searchsorted(time_s + 0.001) - 1)]
            if time_s - completion.time_s < _ADMISSION_DELAY_S and completion.epoch < epoch:
                return self._last_by_epoch.get(int(completion.epoch)), time_s
            epoch -= 1
            times_s[group, "no epoch due"] += time_s - self._admissions.get(epoch, time_s)
        return None, time_s
