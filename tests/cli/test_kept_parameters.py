"""`submit` keeps the parameters and options that are not given again, or is refused."""

from streamscale.cli import job_loading
from tests.cli.test_upgrades import Project, cluster, project  # noqa: F401
from tests.support.cluster import run_command

# ruff: noqa: F811


def test_submission_keeps_a_parameter_that_was_set_while_its_file_loaded(project, cluster, monkeypatch):
    package_job = job_loading.package_job

    def package_after_other_submission(*arguments):
        monkeypatch.setattr(job_loading, "package_job", package_job)
        run_command("submit", "job.py", "-p", "currency=usd", check=True)
        return package_job(*arguments)

    monkeypatch.setattr(job_loading, "package_job", package_after_other_submission)
    project.submit_job("--name", project.name, "-p", "region=eu")
    parameters = cluster.create_client().get_submission(project.name).program.parameters
    assert parameters == {"currency": "usd", "region": "eu"}
