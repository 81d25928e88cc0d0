"""The job program that carries one copy of a scenario's job to the workers."""

import dataclasses

import msgspec
import numpy as np

from streamscale.protocol.worker import JobProgram
from streamscale.scenario.curve import Curve
from streamscale.scenario.events import Event
from streamscale.scenario.format import JobTable, SourceTable
from streamscale.scenario.model import ScenarioJob
from streamscale.scenario.traffic import SourceTraffic

DEFINITION_PARAMETER = "definition"
# For all sources of a job together; it keeps a submission under the API's request limit.
MAX_CURVE_POINT_COUNT = 32_000

PROGRAM_SOURCE = """\
from streamscale.scenario.synthetic.job import build_submitted_job

job = build_submitted_job()
"""


class RunParameters(msgspec.Struct, frozen=True):
    duration_s: float
    checkpoint_interval_s: float
    # A directory that the workers share with bench; None if they run on other hosts.
    shared_directory: str | None = None
    has_steal_time: bool = False


class _Source(msgspec.Struct):
    table: SourceTable
    curve: bytes  # little-endian float64: the times, then the values
    time_scale: float
    seed: int


class _Definition(msgspec.Struct):
    name: str
    seed: int
    table: JobTable
    sources: list[_Source]
    events: list[Event]
    parameters: RunParameters


def resample_long_curves(job: ScenarioJob, duration_s: float) -> ScenarioJob:
    """Return job with each curve that is too long to submit replaced by samples of the part that the run plays."""
    sources = dict(job.sources)
    point_count = MAX_CURVE_POINT_COUNT // len(sources)
    for name, source in job.sources.items():
        if len(source.curve.times_s) > point_count:
            times_s = source.table.curve_start_s + np.linspace(0, duration_s * source.time_scale, point_count)
            sources[name] = dataclasses.replace(source, curve=Curve(times_s, source.curve.get_values(times_s)))
    return dataclasses.replace(job, sources=sources)


def build_program(job: ScenarioJob, parameters: RunParameters) -> JobProgram:
    sources = [
        _Source(
            source.table,
            np.array([source.curve.times_s, source.curve.values], "<f8").tobytes(),
            source.time_scale,
            source.seed,
        )
        for source in job.sources.values()
    ]
    definition = _Definition(job.name, job.seed, job.table, sources, job.events, parameters)
    return JobProgram(
        "synthetic_job.py", PROGRAM_SOURCE, {DEFINITION_PARAMETER: msgspec.json.encode(definition).decode()}
    )


def decode_definition(text: str) -> tuple[ScenarioJob, RunParameters]:
    definition = msgspec.json.decode(text, type=_Definition)
    sources = {
        source.table.name: SourceTraffic(
            source.table,
            Curve(*np.frombuffer(source.curve, "<f8").reshape(2, -1)),
            source.time_scale,
            source.seed,
            [event for event in definition.events if event.table.target == source.table.name],
        )
        for source in definition.sources
    }
    job = ScenarioJob(definition.name, definition.seed, definition.table, sources, definition.events)
    return job, definition.parameters
