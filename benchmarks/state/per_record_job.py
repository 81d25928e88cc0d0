"""A scenario's job of one source, one keyed operator and one sink, with a per-record function and a dataclass as state.

It computes what the synthetic batch operator does, so the checker of `streamscale bench` applies.
"""

import time
from dataclasses import dataclass

import numpy as np

from streamscale import Job, get_context
from streamscale.engine.operators.batch_state import open_state
from streamscale.engine.operators.value_codec import ValueCodec
from streamscale.graph.key_groups import get_key_groups, hash_keys
from streamscale.scenario.synthetic.clock import RunClock
from streamscale.scenario.synthetic.definition import DEFINITION_PARAMETER, decode_definition
from streamscale.scenario.synthetic.metrics import MetricsFilter
from streamscale.scenario.synthetic.operators import SyntheticOperator
from streamscale.scenario.synthetic.records import OperatorLogic
from streamscale.scenario.synthetic.source import SyntheticSource

UINT64_MASK = 2**64 - 1

scenario_job, run_parameters = decode_definition(get_context().parameters[DEFINITION_PARAMETER])
clock = RunClock(run_parameters, scenario_job.events)
MetricsFilter(scenario_job, clock).wrap_meter()
((source_name, traffic),) = scenario_job.sources.items()
keyed_table, sink_table = scenario_job.operators.values()
logic = OperatorLogic(scenario_job, keyed_table.name)


@dataclass
class Profile:
    count: int
    digest: int
    payload: bytes


def mix_integer(value):
    """The scalar form of mix_integers."""
    value = (value + 0x9E3779B97F4A7C15) & UINT64_MASK
    value = ((value ^ value >> 30) * 0xBF58476D1CE4E5B9) & UINT64_MASK
    value = ((value ^ value >> 27) * 0x94D049BB133111EB) & UINT64_MASK
    return value ^ value >> 31


def update_profile(event, context):
    """Take cost_us of CPU time, in addition to what the engine spends on the record and its state."""
    end_s = time.thread_time() + keyed_table.cost_us / 1e6
    profile = context.state
    profile.digest = (profile.digest + mix_integer(event["value"] + profile.count)) & UINT64_MASK
    profile.count += 1
    payload_byte = profile.payload[(event["id"] & 0xFFFFFFFF) * len(profile.payload) >> 32]
    while time.thread_time() < end_s:
        pass
    yield {"id": event["id"], "value": (profile.digest + payload_byte) & UINT64_MASK}


def convert_to_columns(batch):
    records = batch.to_records()
    ids, values = (np.array([record[name] for record in records], np.uint64) for name in ("id", "value"))
    return batch.select().with_columns(id=logic.select_outputs(ids, batch.times_ms)[1], value=values)


def load_profiles(owned):
    codec = ValueCodec(Profile)
    for keys in SyntheticOperator(scenario_job, keyed_table.name, clock).list_initial_keys():
        with open_state(operator, keys[owned[get_key_groups(hash_keys(keys)[0], len(owned))]]) as state:
            payloads = logic.generate_payloads(state.keys, is_preloaded=True)
            state["value"] = codec.encode_values([Profile(0, 0, payload) for payload in payloads])
        yield


job = Job(scenario_job.name, scenario_job.table.key_groups)
events = job.source(source_name, SyntheticSource(traffic, clock, padding_word_count=0))
profiles = events.key_by().process(keyed_table.name, update_profile, state=Profile)
# `process` has no initial state. Creating it from events would take minutes.
operator = job.vertices[-1].implementation
operator.load_initial_state = load_profiles
profiles.forward().sink(sink_table.name, transform=convert_to_columns)
