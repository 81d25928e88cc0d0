"""Times `submit` and `status` on small and large inputs: python -m benchmarks.command_times [JOB_COUNT]

The other jobs are cancelled, so that they need no workers. Prints the median wall-clock and CPU time of each command.
"""

import os
import resource
import shutil
import statistics
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from tempfile import TemporaryDirectory

import psutil

import streamscale
from streamscale.cluster.config import PoolProviderConfig
from streamscale.cluster.submission import SubmitRequest
from streamscale.submission.key_signatures import build_job_graph
from streamscale.submission.program import load_job, read_program
from tests.support.cluster import run_command, start_cluster

RUN_COUNT = 5
PACKAGE_COPY_COUNT = 3
JOB = """
from streamscale import Job
from streamscale.connectors import JsonLinesSource
job = Job("job")
stream = job.source("events", JsonLinesSource("input"))
for index in range({operator_count} - 2):
    stream = stream.process(f"count-{{index}}", lambda record, context: [record], state=int)
stream.sink("output")
"""


def measure_command(description, *arguments):
    wall_times_s, cpu_times_s = [], []
    for index in range(RUN_COUNT):
        started_s, started_cpu_s = time.monotonic(), sum(resource.getrusage(resource.RUSAGE_CHILDREN)[:2])
        run_command(*(argument.format(index=index) for argument in arguments), check=True)
        wall_times_s.append(time.monotonic() - started_s)
        cpu_times_s.append(sum(resource.getrusage(resource.RUSAGE_CHILDREN)[:2]) - started_cpu_s)
    print(f"{description}: {statistics.median(wall_times_s):.2f} s, CPU {statistics.median(cpu_times_s):.2f} s")


def main(job_count):
    with TemporaryDirectory() as directory, start_cluster(Path(directory), provider=PoolProviderConfig()) as cluster:
        os.chdir(directory)
        os.environ["STREAMSCALE_DIRECTORY"] = str(cluster.directory.root)
        for count in (40, 3):
            Path("job.py").write_text(JOB.format(operator_count=count))
            measure_command(f"submit, {count} operators", "submit", "job.py", f"--name=job-{count}-{{index}}")
        measure_command("status, 10 jobs", "status")
        # Copies of this package stand for a job's own code.
        for index in range(PACKAGE_COPY_COUNT):
            shutil.copytree(Path(streamscale.__file__).parent, f"library/copy_{index}")
        Path("large.py").write_text("import library" + JOB.format(operator_count=3))
        line_count = sum(path.read_text().count("\n") for path in Path("library").rglob("*.py"))
        measure_command(f"submit, {line_count} shipped lines", "submit", "large.py", "--name=large-{index}")
        program, client = read_program(Path("job.py"), {}), cluster.create_client()
        request = SubmitRequest(graph=build_job_graph(load_job(program)), program=program)
        controller, started_s = psutil.Process(cluster.controllers[0].get_pid()), time.monotonic()

        def add_job(index):
            client.submit_job(f"other-{index}", request)
            client.cancel_job(f"other-{index}")

        with ThreadPoolExecutor(4) as executor:
            list(executor.map(add_job, range(job_count)))
        cpu_s = sum(controller.cpu_times()[:2])
        print(f"{job_count} jobs through the API: {time.monotonic() - started_s:.1f} s, controller CPU {cpu_s:.1f} s")
        measure_command(f"submit beside {job_count} jobs", "submit", "job.py", "--name=late-{index}")
        measure_command(f"status, {job_count} jobs", "status")


if __name__ == "__main__":
    main(int(sys.argv[1]) if len(sys.argv) > 1 else 4000)
