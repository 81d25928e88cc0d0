"""A workload without event time on Bytewax 0.21, with a snapshot every second. Prints the CPU seconds.

Arguments: the workload, the input file, which starts with the warm-up events, and the output file.
"""

import sys
import tempfile
import time
from datetime import timedelta
from pathlib import Path
from types import SimpleNamespace

import msgspec
from bytewax import operators
from bytewax.connectors.files import FileSink, FileSource
from bytewax.dataflow import Dataflow
from bytewax.recovery import RecoveryConfig, init_db_dir
from bytewax.testing import run_main

from benchmarks.json_records import workloads

name, input_path, output_path = sys.argv[1:]
workload, start_times_s, context = workloads.WORKLOADS[name], [], SimpleNamespace()
decode_json, encode_json = msgspec.json.Decoder().decode, msgspec.json.Encoder().encode


def decode_events(lines):
    if not start_times_s and len(lines[0]) > 300:  # Warm-up lines are shorter.
        start_times_s.append(time.process_time())
    return list(map(decode_json, lines))


def call_function(state, record):
    context.state = state
    outputs = list(workload.function(record, context))
    return context.state, outputs


flow = Dataflow("json-records")
stream = operators.flat_map_batch("decode", operators.input("lines", flow, FileSource(input_path)), decode_events)
stream = operators.map("project", operators.filter("successes", stream, workloads.is_success), workload.project)
stream = operators.stateful_flat_map("keyed", operators.key_on("key", stream, workload.get_key), call_function)
stream = operators.map_value("encode", stream, lambda record: encode_json(record).decode())
operators.output("output", stream, FileSink(Path(output_path)))
with tempfile.TemporaryDirectory() as directory:
    init_db_dir(Path(directory), 1)
    run_main(flow, epoch_interval=timedelta(seconds=1), recovery_config=RecoveryConfig(Path(directory)))
print(time.process_time() - start_times_s[0])
