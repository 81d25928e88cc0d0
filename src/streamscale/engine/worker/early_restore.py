"""Starts the downloads of a recovery that the coordinator expects."""

from streamscale.checkpoint.catalog import SegmentCatalog
from streamscale.engine.operators.base import StatefulOperator
from streamscale.engine.state.layout import RowLayout
from streamscale.engine.worker.environment import WorkerEnvironment
from streamscale.engine.worker.plan import WorkerPlan
from streamscale.engine.worker.restores import compute_restore_priorities
from streamscale.protocol.worker import Preload


def start_preload(environment: WorkerEnvironment, current: WorkerPlan, command: Preload) -> None:
    if command.base_generation != current.assignment.generation:
        return
    job, graph, assignment = environment.job, environment.graph, command.change.apply_to(current.assignment)
    catalog, segments = SegmentCatalog(command.segments), []
    for index, vertex in enumerate(job.vertices):
        if isinstance(operator := vertex.implementation, StatefulOperator):
            owned = assignment.get_owned_mask(graph.group_names[vertex.spec.name], environment.slot)
            added = owned & ~current.get_owned_key_groups(index)
            layout = RowLayout(operator.schema, graph.key_group_count)
            segments += [(*each, layout) for each in catalog.select_live_masks(vertex.spec.name, added)]
    shared_segments = command.segments if command.shares_reads else []
    environment.segment_reader.route_segments(shared_segments, assignment, current.addresses, graph)
    priorities = compute_restore_priorities(graph)
    priority = max([priorities[segment.info.operator] for segment, _, _ in segments], default=1.0)
    environment.preloading_reader.preload_segments(segments, priority)
