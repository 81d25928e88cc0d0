"""Builds the engine job for one copy of a scenario's job."""

from streamscale.api.context import get_context
from streamscale.api.job import Bounds, Job, Stream
from streamscale.scenario.format import OperatorTable, VertexTable
from streamscale.scenario.synthetic.clock import RunClock
from streamscale.scenario.synthetic.combined_window import CombinedWindow
from streamscale.scenario.synthetic.definition import DEFINITION_PARAMETER, decode_definition
from streamscale.scenario.synthetic.metrics import MetricsFilter
from streamscale.scenario.synthetic.operators import SyntheticOperator
from streamscale.scenario.synthetic.per_record import RecordFunctions
from streamscale.scenario.synthetic.records import get_padding_word_count
from streamscale.scenario.synthetic.source import SyntheticSource


def build_submitted_job() -> Job:
    """Return the job that the parameters of the running job program define."""
    context = get_context()
    scenario_job, parameters = decode_definition(context.parameters[DEFINITION_PARAMETER])
    clock = RunClock(parameters, scenario_job.events)
    MetricsFilter(scenario_job, clock).wrap_meter()
    job = Job(scenario_job.name, scenario_job.table.key_groups)
    streams, is_per_record = {}, scenario_job.table.per_record
    for name, traffic in scenario_job.sources.items():
        source = SyntheticSource(traffic, clock, get_padding_word_count(scenario_job), is_per_record)
        streams[name] = job.source(name, source, **_get_bounds(traffic.table))
    for name, table in scenario_job.operators.items():
        if not table.combine:
            _add_operator(streams, table, SyntheticOperator(scenario_job, name, clock), is_per_record)
        elif table.kind == "window":
            combiner = SyntheticOperator(scenario_job, table.inputs[0].upstream, clock)
            stream = _merge_inputs(streams, combiner.logic.table, combiner)
            window = CombinedWindow(combiner, SyntheticOperator(scenario_job, name, clock))
            streams[name] = window.add_operators(stream, _get_bounds(table))
    return job


def _get_bounds(table: VertexTable) -> Bounds:
    return Bounds(
        min_parallelism=table.min_parallelism,
        max_parallelism=table.max_parallelism,
        initial_parallelism=table.initial_parallelism,
    )


def _merge_inputs(streams: dict[str, Stream], table: OperatorTable, operator: SyntheticOperator) -> Stream:
    inputs = []
    for edge in table.inputs:
        upstream = streams[edge.upstream]
        stream = upstream.key_by() if table.key_count is None else upstream.key_batches_by(operator.get_keys)
        inputs.append({"hash": stream, "forward": stream.forward(), "rebalance": stream.rebalance()}[edge.partitioning])
    return inputs[0].union(*inputs[1:])


def _add_operator(
    streams: dict[str, Stream], table: OperatorTable, operator: SyntheticOperator, is_per_record: bool
) -> None:
    stream, name, bounds = _merge_inputs(streams, table, operator), table.name, _get_bounds(table)
    match table.kind:
        case "map" if is_per_record:
            streams[name] = RecordFunctions(operator).add_map(stream, bounds)
        case "keyed" if is_per_record:
            streams[name] = RecordFunctions(operator).add_keyed(stream, bounds)
        case "map":
            streams[name] = stream.map_batches(name, operator.map_batch, **bounds)
        case "keyed":
            streams[name] = stream.process_batches(
                name,
                operator.process_batch,
                state=operator.get_state_columns(),
                initial_keys=operator.list_initial_keys,
                initialize=operator.initialize_state,
                **bounds,
            )
        case "window":
            streams[name] = stream.window_batches(
                name,
                size_s=table.window_s,
                state=operator.get_state_columns(),
                add=operator.add_to_windows,
                result=operator.get_window_results,
                **bounds,
            )
        case "sink":
            stream.sink(name, transform=operator.write_batch, **bounds)
