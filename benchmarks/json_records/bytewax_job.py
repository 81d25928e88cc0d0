"""job.py on Bytewax 0.21, without recovery. Arguments: the input and the output file. Prints the CPU seconds."""

import json
import sys
import time
from pathlib import Path

from bytewax import operators
from bytewax.connectors.files import FileSink, FileSource
from bytewax.dataflow import Dataflow
from bytewax.testing import run_main


def add_bytes(total, record):
    total = (total or 0) + record["bytes"]
    return total, {"user": record["user"], "total": total}


flow = Dataflow("json-records")
events = operators.map("decode", operators.input("lines", flow, FileSource(sys.argv[1])), json.loads)
successes = operators.filter("successes", events, lambda event: event["status"] == 200)
transfers = operators.map(
    "transfers", successes, lambda event: (event["user"], {"user": event["user"], "bytes": event["bytes"]})
)
totals = operators.stateful_map("total", transfers, add_bytes)
operators.output("totals", operators.map_value("encode", totals, json.dumps), FileSink(Path(sys.argv[2])))
start_s = time.process_time()
run_main(flow)
print(time.process_time() - start_s)
