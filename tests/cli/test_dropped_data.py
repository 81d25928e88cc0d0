"""A deployment drops the data that it is told to drop, and no input besides."""

from tests.cli.test_upgrades import ADDED_BRANCH, JOB, cluster, project  # noqa: F401

# ruff: noqa: F811


def test_drop_state_is_obeyed_or_refused_although_the_code_could_keep_the_state(project):
    for path in ("sum.total", "smu", "output"):
        assert f"--drop-state {path}" in project.submit_job("--drop-state", path, expected_status=2)
    project.submit_job("--drop-state=sum")
    assert "sum" in project.run_command("rollback", "--drop-state=sum", "--dry-run")
    project.wait_for_savepoint()
    project.append_amount(2)
    project.assert_output("1eur 2eur")
    assert "not dropped again" in project.submit_job("--drop-state=sum")
    project.run_command("rollback", "--state", "--drop-state=sum")
    project.assert_output("1eur 2eur 2eur")


def test_rollback_does_not_silently_drop_the_records_that_sort_by_time_holds(project):
    project.submit_job(code=JOB.replace("events.process", "events.sort_by_time('ordered').process"))
    project.wait_for_savepoint()
    message = project.run_command("rollback", expected_status=2)
    assert "--drop-state ordered" in message and "--state" in message
    assert "--drop-state ordered" in project.submit_job(expected_status=2)
    project.run_command("rollback", "--drop-state=ordered", "--dry-run")


def test_drop_state_with_other_operators_is_not_a_repetition(project):
    code = JOB + ADDED_BRANCH
    project.submit_job(code=code)
    project.assert_output("1", "counts")
    project.submit_job("--drop-state=clicks", code=code)
    project.assert_output("1 2", "counts")
    project.submit_job("--drop-state=clicks", "--drop-state=count", code=code)
    project.assert_output("1 2 1", "counts")
    assert "not dropped again" in project.submit_job("--drop-state=count", "--drop-state=clicks", code=code)
    project.submit_job("--drop-state=clicks", code=code)
    project.assert_output("1 2 1 2", "counts")


def test_operator_cannot_be_both_kept_and_dropped(project):
    code = JOB.replace("events.process", "events.key_by('amount').process")
    message = project.submit_job("--keep-state=sum", "--drop-state=sum", code=code, expected_status=2)
    assert "--keep-state sum contradicts" in message


def test_drop_state_is_obeyed_for_unchanged_code_whose_key_cannot_be_analyzed(project):
    code = JOB.replace("events.process", "LIMIT = 10**5000\nevents.key_by(lambda r: int(LIMIT > 0)).process")
    project.submit_job("--keep-state=sum", code=code)
    project.wait_for_savepoint()
    project.append_amount(2)
    project.assert_output("1eur 2eur")
    project.submit_job("--drop-state=sum", code=code)
    project.wait_for_savepoint()
    project.append_amount(3)
    project.assert_output("1eur 2eur 3eur")


def test_operator_does_not_silently_move_across_sort_by_time(project):
    stages = ["map('copy', dict)", "sort_by_time('ordered')"]
    above, below = (
        JOB.replace("events.process", f"events.{'.'.join(each)}.process") for each in (stages, stages[::-1])
    )
    project.submit_job(code=above)
    for code in (below, above):
        message = project.submit_job(code=code, expected_status=2)
        assert "operator 'copy' moved across sort_by_time" in message and "--keep-state ordered" in message
        project.submit_job("--keep-state=ordered", code=code)
    assert "moved across" in project.run_command("rollback", expected_status=2)
    project.submit_job("--drop-state=ordered", code=below)


def test_branch_does_not_silently_move_across_sort_by_time(project):
    code = JOB + "\nordered = events.sort_by_time('ordered')\nordered.sink('sorted')\n"
    project.submit_job(code=code + "events.sink('branch')")
    moved = code + "ordered.sink('branch')"
    assert "operator 'branch' moved across" in project.submit_job(code=moved, expected_status=2)
    project.submit_job("--keep-state=ordered", code=moved)
    assert "operator 'branch' moved across" in project.run_command("rollback", expected_status=2)
    project.submit_job(code=moved + "\nevents.sink('added')\nordered.sink('added-below')")
