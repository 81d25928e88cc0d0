"""Estimates, from work samples, what each worker of each forward group currently needs per record."""

import math
from typing import Any

import numpy as np
from numpy.typing import NDArray

from streamscale.graph.assignment import Assignment
from streamscale.graph.shifts import index_workers
from streamscale.protocol.work_samples import decode_samples

Floats = NDArray[np.float64]

# The time constants of the recent and the lasting averages. A host's slow periods last from seconds to minutes.
_HORIZONS_S = np.array([[1.5], [5.0]])
_RECENT, _LASTING = 0, 1
_TRANSFER_HORIZON_S = 30.0
# The first samples of an attempt include cold caches, and too few records.
_MIN_OBSERVED_S = 1.0
# A member's estimate starts from its group's mean cost, which counts as this fraction of a mean member's records.
_PRIOR_WEIGHT = 0.03
# At worst, a member without a sample costs this multiple of that mean. A new worker's node may be slow.
UNMEASURED_COST_FACTOR = 2.0
# A slow host is also an erratic one. Its cost counts as this many standard deviations higher, which the many steady
# workers of its group hardly notice. Only the deviation beyond the group's median counts.
_DEVIATION_WEIGHT = 0.5
# The demand counts as at most this multiple of the rate at which a cost was measured. At a far lower rate, that cost is
# mostly the time of empty epochs.
_MAX_STALL_FACTOR = 8.0
# A member that is this much faster than its average, and saves at least this time, has recovered. No host's noise
# reaches that. The opposite can be a single stall, and the averages follow it soon, since it takes long.
_RECOVERY_FACTOR, _MIN_RECOVERY_S = 8.0, 0.05


class WorkerCosts:
    """A member is one worker of one forward group. Each group's members are consecutive."""

    def __init__(self, assignment: Assignment, now_s: float) -> None:
        members = [list(index_workers(slots)) for slots in assignment.placement.values()]
        keys = [(group, slot) for group, slots in zip(assignment.placement, members, strict=True) for slot in slots]
        self._member_indexes = {key: index for index, key in enumerate(keys)}
        self._groups = list(assignment.placement)
        slot_indexes = {slot: index for index, slot in enumerate(sorted(assignment.get_slots()))}
        self.slots = list(slot_indexes)
        self.member_slots = np.array([slot_indexes[slot] for slots in members for slot in slots])
        self.node_ids = sorted({slot.node_id for slot in self.slots})
        self.slot_nodes = np.searchsorted(self.node_ids, [slot.node_id for slot in self.slots])  # indexes into node_ids
        self._bounds = np.cumsum([0, *map(len, members)])
        self._member_groups = np.repeat(np.arange(len(members)), np.diff(self._bounds))
        # By generation: each group's first member, and the index here of each member, or -1.
        self._generations = {assignment.generation: (self._bounds, np.arange(len(keys)))}
        self._unread_samples: list[bytes] = []
        self._updated_at_s = now_s
        # Decayed sums. Each has a row for each of _HORIZONS_S.
        self._observed_s = np.zeros_like(_HORIZONS_S)
        self._busy_s, self._record_counts = np.zeros((2, len(_HORIZONS_S), len(self.member_slots)))
        self._square_sums = np.zeros(len(self.member_slots))  # lasting: of each sample's cost, weighted by its records
        self._group_counts = np.zeros((len(_HORIZONS_S), len(members)))  # with those of earlier generations
        self._member_transfer_s, self._read_wait_s, self._served_bytes = np.zeros((3, len(self.member_slots)))
        self._group_read_bytes = np.zeros(len(members))  # lasting, like _group_counts
        # Decayed sums by group, with a row for loans and one for returns.
        self._transfer_s, self._transfer_counts = np.zeros((2, 2, len(members)))

    def inherit_averages(self, previous: "WorkerCosts") -> None:
        """Continue from the attempt before a rollback, or the generation before a switch, whose epochs still run."""
        keys = self._member_indexes.keys() & previous._member_indexes.keys()
        indexes, previous_indexes = ([each._member_indexes[key] for key in keys] for each in (self, previous))
        self._busy_s[:, indexes] = previous._busy_s[:, previous_indexes]
        self._record_counts[:, indexes] = previous._record_counts[:, previous_indexes]
        self._square_sums[indexes] = previous._square_sums[previous_indexes]
        self._served_bytes[indexes] = previous._served_bytes[previous_indexes]
        if self._groups == previous._groups:
            self._observed_s, self._group_counts = previous._observed_s, previous._group_counts
            self._group_read_bytes = previous._group_read_bytes
            self._transfer_s, self._transfer_counts = previous._transfer_s, previous._transfer_counts
            self._updated_at_s, self._unread_samples = previous._updated_at_s, previous._unread_samples
            members = np.array([self._member_indexes.get(key, -1) for key in previous._member_indexes])
            self._generations[next(iter(previous._generations))] = previous._bounds, members

    def skip_until(self, now_s: float) -> None:
        """An outage must neither age the costs nor lower the rates."""
        self._updated_at_s = now_s

    def get_members(self, group_index: int) -> slice:
        return slice(int(self._bounds[group_index]), int(self._bounds[group_index + 1]))

    def add_samples(self, content: bytes) -> None:
        self._unread_samples.append(content)

    def update_averages(self, now_s: float) -> bool:
        """Return whether there are enough samples for an estimate."""
        samples, self._unread_samples = decode_samples(b"".join(self._unread_samples)), []
        elapsed_s, self._updated_at_s = now_s - self._updated_at_s, now_s
        if not (samples["record_count"].any() or self._observed_s.any()):
            return False
        # A first epoch can load state for minutes. Counted in full, that would hide the load for many horizons.
        elapsed_s = elapsed_s if self._observed_s.any() else min(elapsed_s, _MIN_OBSERVED_S)
        decays, counts = np.exp(-elapsed_s / _HORIZONS_S), samples["record_count"]
        self._group_counts = self._group_counts * decays + np.bincount(
            samples["group_index"], counts, len(self._groups)
        )
        self._group_read_bytes = self._group_read_bytes * decays[_LASTING] + np.bincount(
            samples["group_index"], samples["read_bytes"], len(self._groups)
        )
        members = np.full(len(samples), -1)
        for generation, (bounds, indexes) in self._generations.items():
            selected = samples[is_selected := samples["generation"] == generation]
            members[is_selected] = indexes[bounds[selected["group_index"]] + selected["worker_index"]]
        samples, members = samples[members >= 0], members[members >= 0]
        groups = samples["group_index"]

        def sum_by_member(values: NDArray[Any]) -> Floats:
            return np.bincount(members, values, len(self.member_slots)).astype(np.float64)

        self._observed_s = self._observed_s * decays + elapsed_s
        busy_s, record_counts = sum_by_member(samples["busy_s"]), sum_by_member(samples["record_count"])
        self._forget_recovered_costs(busy_s, record_counts)
        self._busy_s = self._busy_s * decays + busy_s
        self._record_counts = self._record_counts * decays + record_counts
        squares = samples["busy_s"].astype(np.float64) ** 2 / np.maximum(1, samples["record_count"])
        self._square_sums = self._square_sums * decays[_LASTING] + sum_by_member(
            squares * (samples["record_count"] > 0)
        )
        self._read_wait_s = self._read_wait_s * decays[_RECENT] + sum_by_member(samples["read_wait_s"])
        self._served_bytes = self._served_bytes * decays[_RECENT] + sum_by_member(samples["served_bytes"])
        self._member_transfer_s *= decays[_RECENT]
        self._member_transfer_s += sum_by_member(samples["loan_s"] + samples["return_s"])
        for sums, names in (
            (self._transfer_s, ("loan_s", "return_s")),
            (self._transfer_counts, ("loan_count", "return_count")),
        ):
            sums *= math.exp(-elapsed_s / _TRANSFER_HORIZON_S)
            sums += [np.bincount(groups, samples[name], sums.shape[1]) for name in names]
        return bool(self._observed_s[_LASTING, 0] >= _MIN_OBSERVED_S)

    def get_max_busy_fraction(self) -> float:
        return float(np.bincount(self.member_slots, self._busy_s[_RECENT]).max() / self._observed_s[_RECENT, 0])

    def get_transfer_fractions(self) -> Floats:
        """Return, by slot, the recent fraction of its time that loans and returns took."""
        fractions: Floats = np.bincount(self.member_slots, self._member_transfer_s) / _HORIZONS_S[_RECENT, 0]
        return fractions

    def get_read_wait_fractions(self) -> Floats:
        """Return, by slot, the recent fraction of its time in which it had input, but lacked borrowed values."""
        fractions: Floats = np.bincount(self.member_slots, self._read_wait_s) / _HORIZONS_S[_RECENT, 0]
        return fractions

    def get_read_rate(self, group_index: int) -> float:
        """Return the bytes of values that all of the group's workers read per second."""
        return float(self._group_read_bytes[group_index] / self._observed_s[_LASTING, 0])

    def get_serving_rates(self) -> Floats:
        """Return, by slot, the bytes per second that it has recently sent to borrowers, or is expected to."""
        rates: Floats = np.bincount(self.member_slots, self._served_bytes) / _HORIZONS_S[_RECENT, 0]
        return rates

    def expect_serving_rates(self, group_index: int, added_rates: Floats) -> None:
        """New loans count at once, and their measurements then replace the expectation."""
        self._served_bytes[self.get_members(group_index)] += added_rates * _HORIZONS_S[_RECENT, 0]

    def estimate_transfer_s(self, group_index: int, is_return: bool, default_s: float) -> float:
        """Return the time of both workers for one key group. default_s counts as the time of one more."""
        index = int(is_return), group_index
        return float((self._transfer_s[index] + default_s) / (self._transfer_counts[index] + 1))

    def estimate_group_loads(self) -> tuple[Floats, Floats]:
        """Return, by member, its busy fraction if it had all of its group's records: recently, and at worst."""
        starts, groups = self._bounds[:-1], self._member_groups
        group_counts = np.maximum(np.add.reduceat(self._record_counts, starts, axis=1), 1e-9)
        mean_costs_s = np.add.reduceat(self._busy_s, starts, axis=1) / group_counts
        prior_counts = (_PRIOR_WEIGHT * group_counts / np.diff(self._bounds))[:, groups]
        costs_s = (self._busy_s + prior_counts * mean_costs_s[:, groups]) / (self._record_counts + prior_counts)
        costs_s += _DEVIATION_WEIGHT * self._compute_excess_deviations_s()
        # A stall lowers the recent rate, but not the demand.
        rates = self._group_counts / self._observed_s
        rates = np.minimum(rates.max(axis=0), _MAX_STALL_FACTOR * rates)[:, groups]
        loads = np.maximum(costs_s * rates, 1e-6)
        is_measured = self._record_counts[_LASTING] > 0
        return loads[_RECENT], loads.max(axis=0) * np.where(is_measured, 1, UNMEASURED_COST_FACTOR)

    def estimate_node_speeds(self) -> dict[str, float]:
        """Return, by node ID, the inverse of its members' mean cost, relative to the median of each one's group."""
        if self._observed_s[_LASTING, 0] < _MIN_OBSERVED_S:
            return {}
        loads, nodes = self.estimate_group_loads()[1], self.slot_nodes[self.member_slots]
        relative_costs = loads / self._compute_group_medians(loads)
        return dict(zip(self.node_ids, (np.bincount(nodes) / np.bincount(nodes, relative_costs)).tolist(), strict=True))

    def _forget_recovered_costs(self, busy_s: Floats, record_counts: Floats) -> None:
        """The arguments are the new sums by member. A lender has too few records to outweigh its past."""
        expected_s = self._busy_s[_LASTING] * record_counts / np.maximum(self._record_counts[_LASTING], 1e-9)
        (members,) = (expected_s > np.maximum(_RECOVERY_FACTOR * busy_s, _MIN_RECOVERY_S)).nonzero()
        self._busy_s[:, members] = self._record_counts[:, members] = self._square_sums[members] = 0

    def _compute_group_medians(self, values: Floats) -> Floats:
        """Both arrays are by member."""
        medians = [np.sort(each)[(len(each) - 1) // 2] for each in np.split(values, self._bounds[1:-1])]
        return np.take(medians, self._member_groups)

    def _compute_excess_deviations_s(self) -> Floats:
        counts = np.maximum(self._record_counts[_LASTING], 1e-9)
        deviations_s = np.sqrt(np.maximum(0, self._square_sums / counts - (self._busy_s[_LASTING] / counts) ** 2))
        excesses_s: Floats = np.maximum(0, deviations_s - self._compute_group_medians(deviations_s))
        return excesses_s
