"""Reads the pipeline job's committed user-output, and rolls it into partitioned files."""

from streamscale import Job, get_context
from streamscale.connectors import JobSource, JsonLinesSink

job = Job("archive")
size = {"max_parallelism": 4, "initial_parallelism": 2}
partition_by = {"digit": lambda record: record["key"][-1]}
sink = JsonLinesSink(f"{get_context().parameters['output']}/archive", roll_s=4, partition_by=partition_by)
job.source("users", JobSource("pipeline", sink="user-output"), **size).key_by().sink("files", sink, **size)
