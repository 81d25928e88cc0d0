"""Expands a scenario's windows with combine = true into the two operators that the engine runs."""

from msgspec.structs import replace

from streamscale.graph.spec import COMBINE_SUFFIX
from streamscale.scenario.demand import ENGINE_COSTS_US, count_distinct_keys
from streamscale.scenario.format import InputTable, JobTable, OperatorTable

# About the busy time of a subtask in one epoch, which bounds the records that it folds at once.
_EPOCH_WORK_US = 150_000


def add_combining_stages(job: JobTable) -> JobTable:
    """The added map has the window's inputs and cost. Only the model of the demand uses its selectivity."""
    operators: list[OperatorTable] = []
    for operator in job.operators:
        if not operator.combine:
            operators.append(operator)
            continue
        record_count = max(1.0, _EPOCH_WORK_US / (operator.cost_us + ENGINE_COSTS_US["window"]))
        combiner = replace(
            operator,
            name=operator.name + COMBINE_SUFFIX,
            kind="map",
            inputs=tuple(
                each if each.partitioning == "forward" else replace(each, partitioning="rebalance")
                for each in operator.inputs
            ),
            selectivity=min(1.0, float(count_distinct_keys(job, operator.name, record_count)) / record_count),
        )
        window_inputs = (InputTable(upstream=combiner.name, partitioning="hash"),)
        operators += [combiner, replace(operator, inputs=window_inputs, cost_us=0, key_count=None)]
    return replace(job, operators=tuple(operators))
