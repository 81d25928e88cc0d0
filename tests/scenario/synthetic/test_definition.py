import time
import zlib

import msgspec
import numpy as np
import pytest

from streamscale.cluster.api import MAX_REQUEST_BYTES
from streamscale.scenario.synthetic.clock import RunClock, publish_event_start
from streamscale.scenario.synthetic.definition import (
    RunParameters,
    build_program,
    decode_definition,
    resample_long_curves,
)
from streamscale.scenario.synthetic.records import OperatorLogic
from tests.support.scenarios import build_event, create_scenario


def test_program_with_a_long_curve_fits_in_a_request(tmp_path):
    rows = "".join(f"{second},{2 + np.sin(second / 500)}\n" for second in range(80_000))
    (tmp_path / "long.csv").write_text("time_s,value\n" + rows)
    job = create_scenario(tmp_path, source={"curve": "long.csv", "curve_start_s": 7000}, time_scale=50).jobs[0]
    program = build_program(resample_long_curves(job, 100), RunParameters(100, 1))
    assert len(msgspec.json.encode(program)) < MAX_REQUEST_BYTES
    decoded, _ = decode_definition(program.parameters["definition"])
    times_s = np.arange(100.0)
    assert decoded.sources["events"].get_rates(times_s) == pytest.approx(job.sources["events"].get_rates(times_s))


def test_worker_learns_the_start_of_a_delayed_event(tmp_path):
    scenario = create_scenario(tmp_path, events=[build_event(0, "scale_traffic", "events", 2, during_rescale=True)])
    program = build_program(scenario.jobs[0], RunParameters(100, 1, str(tmp_path)))
    job, parameters = decode_definition(program.parameters["definition"])
    clock = RunClock(parameters, job.events)
    clock.get_time_s()
    assert job.sources["events"].get_rates(1e6) == 1000
    publish_event_start(str(tmp_path), scenario.events[0], time.time() - 10)
    clock.get_time_s()
    assert job.events[0].start_s == scenario.events[0].start_s
    assert job.sources["events"].get_rates([9, 1e6]).tolist() == [1000, 2000]


def test_payloads_are_incompressible_and_cannot_be_recreated(tmp_path):
    logic = OperatorLogic(create_scenario(tmp_path, counter={"state_bytes_per_key": 333}).jobs[0], "counter")
    payloads = logic.generate_payloads(np.arange(1000), is_preloaded=True)
    assert set(map(len, payloads)) == {333}
    assert len(zlib.compress(b"".join(payloads))) >= 333_000
    assert set(payloads).isdisjoint(logic.generate_payloads(np.arange(1000), is_preloaded=False))
