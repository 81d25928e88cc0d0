"""Graphs that an earlier release built have no descriptions of their keys."""

from contextlib import contextmanager
from unittest import mock

from tests.cli.test_upgrades import JOB, cluster, project  # noqa: F401

# ruff: noqa: F811

REKEYED_JOB = JOB.replace("events.process", "events.key_by('amount').process")


@contextmanager
def use_earlier_client():
    with mock.patch("streamscale.submission.key_signatures.describe_operator_keys", return_value={}):
        yield


def test_earlier_client_can_change_code_only_with_keep_state(project):
    with use_earlier_client():
        assert "--keep-state sum" in project.submit_job(code=REKEYED_JOB, expected_status=2)
        project.submit_job()
        assert "--keep-state sum" in project.submit_job(code=REKEYED_JOB, expected_status=2)


def test_keys_of_stored_versions_are_compared_by_running_their_code(project):
    with use_earlier_client():
        project.submit_job("--keep-state=sum", code=REKEYED_JOB)
        for factor in (3, 4):
            project.submit_job("--keep-state=sum", factor=factor)
    assert "to field 'amount'" in project.submit_job(code=REKEYED_JOB, expected_status=2)
    assert "to field 'amount'" in project.run_command("rollback", "--to=2", expected_status=2)
    project.run_command("rollback", "--dry-run")
    project.submit_job(factor=5)
    project.run_command("rollback", "--to=3")


def test_order_of_a_dictionary_in_a_graph_of_release_0_5_is_compared_by_running_its_code(project):
    def build_code(names):
        key = "lambda event: list(NAMES | event)[0]"
        return f"NAMES = dict.fromkeys({names!r})\n" + JOB.replace("events.process", f"events.key_by({key}).process")

    with mock.patch("streamscale.submission.function_slices.can_use_unknown_order", return_value=False):
        project.submit_job("--keep-state=sum", code=build_code("ab"))
    assert "whose order has changed" in project.submit_job(code=build_code("ba"), expected_status=2)
    project.submit_job(code=build_code("ab"), factor=2)
