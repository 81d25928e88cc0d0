"""`submit` keeps the parameters and options that are not given again, or is refused."""

from pathlib import Path

from streamscale.cli import job_loading
from tests.cli.test_upgrades import Project, cluster, project  # noqa: F401
from tests.cluster.test_backup import replace_stores
from tests.support.cluster import run_command, start_cluster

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


def test_damaged_program_is_named_and_its_parameters_are_dropped_only_on_request(project, cluster):
    Path("rates.txt").write_text("2")
    project.submit_job("--include=rates.txt", "-p", "region=eu")
    for path in Path(cluster.access.store_url).glob(f"programs/{project.name}@*"):
        path.unlink()
    project.submit_job("-p", "currency=eur", "-p", "region=us")
    for path in Path(cluster.access.store_url).glob(f"programs/{project.name}@*"):
        path.write_bytes(path.read_bytes()[:-1] + b"?")
    assert f"programs/{project.name}@" in project.submit_job("-p", "currency=usd", expected_status=2)
    assert "rates.txt" in project.submit_job("--unset-parameter=*", "-p", "currency=usd")
    assert cluster.create_client().get_submission(project.name).program.parameters == {"currency": "usd"}


def test_submission_after_a_metadata_loss_keeps_parameters_and_file_lists(tmp_path, monkeypatch, capsys):
    monkeypatch.setenv("STREAMSCALE_DIRECTORY", str(tmp_path / "cluster"))
    monkeypatch.chdir(tmp_path)
    project = Project("lost", capsys)
    Path("rates.txt").write_text("2")
    with start_cluster(tmp_path):
        project.append_amount(1)
        project.submit_job("--include=rates.txt", "--exclude=name.txt", "-p", "currency=eur")
        project.assert_output("1eur")
    replace_stores(tmp_path / "absent", tmp_path / "cluster", "metadata.db*")
    with start_cluster(tmp_path):
        assert "Shipped with it: pricing.py, rates.txt." in project.submit_job()
        project.append_amount(2)
        project.assert_output("1eur 3eur")
