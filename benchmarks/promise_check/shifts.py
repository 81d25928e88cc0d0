"""Replaces most of the coordinators' shifts with random ones, and logs all of them, so that faults can aim at loans.

The random shifts obey the planner's rules, but not its estimates: any key group or partition can move after any
checkpoint.
"""

import os
import time
from pathlib import Path
from types import SimpleNamespace

import msgspec
import numpy as np

from benchmarks.promise_check.recording import ShiftEntry
from streamscale.graph.shifts import index_workers
from streamscale.protocol.work_samples import MAX_UNSENT_EPOCH_COUNT
from streamscale.scenario.bench.wrapping import wrap_on_import

LOG_PATH_VARIABLE = "PROMISE_CHECK_SHIFT_LOG"
# These jobs have only the shifts that their load causes.
UNDISTURBED_JOBS = ("autoscaled", "relay")
# After a checkpoint. The planner's own decision usually ends all random loans.
RANDOM_PLAN_PROBABILITY = 0.9
# Of each key group in one shift. Each shift draws one of each, so that some loans are long and some are repeated.
LOAN_PROBABILITIES, RETURN_PROBABILITIES = (0, 0.02, 0.1, 0.3), (0, 0, 0.1, 0.5, 1)
DOWNLOAD_PROBABILITY = 0.1  # that a worker downloads a warm copy of another one's key groups
FILL_PROBABILITY = 0.6  # that an added subtask borrows a key group that it will own
FILLED_PROBABILITY = 0.25  # that a shift is its last with such loans


def draw_holders(loans, generator):
    is_lent, draws = loans.holders != loans.owners, generator.random(len(loans.owners))
    borrowers = generator.integers(loans.worker_count, size=len(draws), dtype=loans.owners.dtype)
    starts_loan = ~is_lent & (draws < generator.choice(LOAN_PROBABILITIES)) & (borrowers != loans.excluded_borrowers)
    starts_loan &= ~loans.is_empty[borrowers]
    fills = loans.select_fill_candidates() & loans.is_filling & (draws < FILL_PROBABILITY)
    loans.is_filled |= generator.random(loans.worker_count) < FILLED_PROBABILITY
    ends_loan = is_lent & (draws < generator.choice(RETURN_PROBABILITIES))
    return np.select([fills, starts_loan, ends_loan], [loans.next_owners, borrowers, loans.owners], loans.holders)


def start_random_download(planner, group, generator):
    loans = planner._loans[group]
    lender, borrower = generator.choice(loans.worker_count, 2, replace=False).tolist()
    key_groups = loans.get_own_key_groups(lender)
    if generator.random() < DOWNLOAD_PROBABILITY and len(key_groups) and not loans.download_counts.any():
        planner.copy_downloads.start_downloads(
            group, [SimpleNamespace(lender=lender, borrower=borrower, key_groups=key_groups)]
        )


def add_random_shifts(shift_groups):
    generator = np.random.default_rng()

    def shift_groups_randomly(planner, epoch, groups, now_s):
        may_disturb = planner._context.name not in UNDISTURBED_JOBS
        if is_random := may_disturb and generator.random() < RANDOM_PLAN_PROBABILITY:
            targets = {group: draw_holders(planner._loans[group], generator) for group in groups}
            for group in groups if planner.rescale else ():
                planner.rescale.adjust_holders(group, targets[group])
            for group in planner._list_stateful_groups().intersection(groups):
                start_random_download(planner, group, generator)
            shift = planner._apply_holders(epoch, targets)
        else:
            shift = shift_groups(planner, epoch, groups, now_s)
        if shift and LOG_PATH_VARIABLE in os.environ:
            with open(os.environ[LOG_PATH_VARIABLE], "ab") as log:
                log.write(msgspec.json.encode(describe_shift(planner, shift, is_random)) + b"\n")
        return shift

    return shift_groups_randomly


def consider_every_job(update_estimates):
    """The planner otherwise skips a job without a busy worker."""
    return lambda planner, now_s: update_estimates(planner, now_s) or planner._context.name not in UNDISTURBED_JOBS


def allow_missing_estimates(balance_groups):
    return lambda planner, groups: balance_groups(planner, groups) if planner._has_estimates else {}


def mark_disturbed_deferral(adopt_assignment):
    def adopt_and_mark(planner, *arguments):
        adopt_assignment(planner, *arguments)
        planner._deferral.is_disturbed = planner._context.name not in UNDISTURBED_JOBS

    return adopt_and_mark


def shorten_lead(is_due):
    """A lead of one epoch gives shallow jobs deferred shifts too. The undisturbed jobs keep the product's lead."""
    return lambda deferral, group, epoch, processed_epoch: is_due(
        deferral, group, epoch + (MAX_UNSENT_EPOCH_COUNT - 1) * deferral.is_disturbed, processed_epoch
    )


def describe_shift(planner, shift, is_random):
    coordinator = Path(os.environ["STREAMSCALE_PID_FILE"]).stem
    entry = ShiftEntry(time.time(), planner._context.name, coordinator, is_random)
    entry.is_interim, entry.is_during_rescale = (
        bool(planner.rescale and planner.rescale.is_filling),
        bool(planner.rescale),
    )
    entry.moves_partitions = not planner._source_groups.isdisjoint(shift)
    for group, loans in planner._loans.items():
        node_ids = [slot.node_id for slot in index_workers(planner._assignment.placement[group])]
        pairs = zip(loans.owners[loans.lent_key_groups], loans.holders[loans.lent_key_groups], strict=True)
        entry.loans |= {(node_ids[owner], node_ids[holder]) for owner, holder in set(pairs)}
    return entry


def install_random_shifts(min_interim_bytes=4 << 20):
    """A preload function."""
    wrap_on_import(
        {
            "streamscale.cluster.coordinator.shifting.planner": {
                "ShiftPlanner._shift_groups": add_random_shifts,
                "ShiftPlanner._update_estimates": consider_every_job,
                "ShiftPlanner._balance_groups": allow_missing_estimates,
                "ShiftPlanner._adopt_assignment": mark_disturbed_deferral,
            },
            "streamscale.cluster.coordinator.shifting.deferral": {"ShiftDeferral._is_due": shorten_lead},
        },
        # The jobs' state is too small for an interim assignment to pay.
        {"streamscale.cluster.coordinator.rescaling.interim": {"MIN_NODE_BYTES": lambda _: min_interim_bytes}},
    )


def install_shifts_with_interim_assignments():
    """A preload function. Every scale-up that can have an interim assignment gets one."""
    install_random_shifts(min_interim_bytes=0)


class ShiftLog:
    def __init__(self, path):
        path.touch()
        self._file = path.open("rb")
        self._entries = []

    def read_entries(self):
        """Return all entries so far. Each was appended by one write."""
        self._entries += msgspec.json.Decoder(ShiftEntry).decode_lines(self._file.read())
        return self._entries

    def wait_for_loan(self, timeout_s, is_interim=False):
        """Return the next entry that leaves a loan between two nodes, or None after timeout_s."""
        start_index, deadline_s = len(self.read_entries()), time.monotonic() + timeout_s
        while time.monotonic() < deadline_s:
            for entry in self.read_entries()[start_index:]:
                if entry.is_interim >= is_interim and any(lender != borrower for lender, borrower in entry.loans):
                    return entry
            time.sleep(0.01)
        return None
