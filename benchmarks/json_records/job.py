"""A workload as a job. The parameter "collections" stores its dictionary or list per element."""

from typing import get_args, get_origin

import streamscale
from benchmarks.json_records import workloads
from streamscale.connectors import JsonLinesSource

parameters = streamscale.get_context().parameters
name = parameters["workload"]
workload = workloads.WORKLOADS[name]
state_type = workload.state_type
if "collections" in parameters:
    state_type = (streamscale.MapState if get_origin(state_type) is dict else streamscale.ListState)[
        get_args(state_type)
    ]
time_options = {"time": "ts", "time_format": "ms", "max_delay_s": 1} if workload.is_timed else {}

job = streamscale.Job("json-records")
events = job.source("events", JsonLinesSource(parameters["input"], **time_options))
stream = events.filter("successes", workloads.is_success).map("project", workload.project).key_by(workload.get_key)
if name == "window":
    size_s, result = workloads.WINDOW_MS / 1000, workloads.build_window_result
    stream = stream.window("keyed", size_s=size_s, state=state_type, add=workload.function, result=result)
else:
    on_timer = workloads.close_session if name == "timer" else None
    stream = stream.process("keyed", workload.function, state=state_type, on_timer=on_timer)
stream.sink("output")
