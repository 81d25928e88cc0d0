"""Returns a worker's stores to the checkpoint of a Deploy. See journal/rollback-loans.md."""

import statistics

from streamscale.engine.worker.environment import WorkerEnvironment
from streamscale.engine.worker.plan import WorkerPlan
from streamscale.graph.spec import JobGraph
from streamscale.protocol.worker import Deploy

_MIN_PRIORITY = 1 / 8


class LostLoansError(Exception):
    """A store lacks its side of one of Deploy.continued_loans. All stores can still be restored without them."""


def compute_restore_priorities(graph: JobGraph) -> dict[str, float]:
    """Return one for each stateful operator, at most 1. See journal/replacement-cost.md.

    Records reach a later stage later, so its download can yield to those of the stages that they wait for first.
    """
    names = {operator.name for operator in graph.operators if operator.is_stateful}
    return {name: max(_MIN_PRIORITY, 0.5 ** (len(graph.find_upstream_names(name) & names) - 1)) for name in names}


def restore_store(environment: WorkerEnvironment, deploy: Deploy, plan: WorkerPlan, operator_index: int) -> None:
    """plan includes deploy.continued_loans."""
    store, name = environment.open_store(operator_index), environment.graph.operators[operator_index].name
    operator, held = plan.operators.get(operator_index), plan.get_owned_key_groups(operator_index)
    owned = operator.assigned if operator else held
    if not store.can_continue_loans(deploy.epoch, owned, held):
        raise LostLoansError
    segments = [segment for segment in deploy.segments if segment.info.operator == name]
    priorities = compute_restore_priorities(environment.graph)
    read_weight = priorities[name] / statistics.fmean(priorities.values())
    store.restore(deploy.epoch, owned, segments, deploy.lazy_restore, held, read_weight)
    if operator and (borrowed := held & ~owned).any():
        slots, owners = deploy.assignment.placement[operator.group], deploy.assignment.get_owners(operator.group)
        for subtask in set(owners[borrowed].tolist()):
            address = plan.addresses[slots[subtask]]
            environment.connect_lenders([address])
            store.replace_lender(environment.create_lender(deploy.attempt, address, operator_index))
            if not owned.any():  # It is an added subtask of an interim assignment.
                store.copy_borrowed_values(borrowed & (owners == subtask))
