"""Text from a job's code, on its way from a worker to `status`, `logs`, the viewer token and the roles' logs."""

from contextlib import closing

import pytest

from tests.support.black_box import Cluster

JOB = """
    import asyncio, logging, sys
    logging.basicConfig(level=logging.INFO)
    def handle_record(record):
        {}
    job.source("events", JsonLinesSource("input")).map("handle", handle_record).sink("output")
"""


@pytest.fixture
def cluster(tmp_path):
    with closing(Cluster(tmp_path)) as instance:
        instance.start()
        instance.append_records([{}])
        yield instance


def wait_for_text(cluster, command, text):
    assert cluster.wait_until(lambda: text in cluster.run_command(command, "case").stdout, timeout_s=60)


def test_traceback_of_an_exited_worker_is_private(cluster):
    cluster.submit_job(JOB.format("raise asyncio.CancelledError('s3cret')"))
    wait_for_text(cluster, "status", "s3cret")
    texts = [cluster.fetch_text(f"/api/v1/jobs/case{path}") for path in ("", "/history")]
    texts += [path.read_text() for path in cluster.data_directory.glob("logs/co*.log")]
    assert len(texts) > 2 and "s3cret" not in "".join(texts)


def test_logs_has_the_lines_of_logging_and_writelines(cluster):
    cluster.submit_job(JOB.format("logging.getLogger('orders').info('first'); sys.stdout.writelines(['second\\n'])"))
    wait_for_text(cluster, "logs", "INFO:orders:first")
    wait_for_text(cluster, "logs", "second")
