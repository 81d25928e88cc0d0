import secrets

import pytest


@pytest.mark.xfail(reason="A restart right after a deletion keeps its output", raises=AssertionError)
def test_output_of_a_deleted_job_is_freed_after_a_restart(cluster):
    def count_output_bytes():
        return sum(path.stat().st_size for path in cluster.data_directory.glob("*/output/*/*"))

    cluster.append_records([{"text": secrets.token_hex(500)} for _ in range(2000)])
    cluster.submit_job('job.source("events", JsonLinesSource("input")).sink("output")')
    cluster.wait_for_output(2000)
    cluster.run_command("delete", "case", "--force")
    cluster.stop()
    cluster.start()
    assert cluster.wait_until(lambda: not count_output_bytes(), timeout_s=60)
