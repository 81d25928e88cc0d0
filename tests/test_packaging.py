"""The package, installed outside the checkout with only its required dependencies. Needs the package index."""

import json
import os
import shutil
import subprocess
import sys
import tomllib
from pathlib import Path

import pytest
from packaging.requirements import Requirement

pytestmark = pytest.mark.slow

CHECKOUT = Path(__file__).parents[1]


@pytest.mark.parametrize("origin", ["wheel", "git"])
def test_installed_package_runs_the_demo(tmp_path, origin):
    environment = {name: value for name, value in os.environ.items() if not name.startswith(("GIT_", "PYTHONPATH"))}

    def run_program(*command, cwd=tmp_path):
        subprocess.run(command, cwd=cwd, env=environment, check=True)

    source = tmp_path / "source"
    shutil.copytree(CHECKOUT / "src", source / "src", ignore=shutil.ignore_patterns("__pycache__"))
    for name in ("pyproject.toml", "README.md", ".gitignore"):
        shutil.copy(CHECKOUT / name, source)
    if origin == "wheel":
        run_program("uv", "build", "--wheel", "--python", sys.executable, "--out-dir", "dist", source)
        [requirement] = tmp_path.glob("dist/*.whl")
    else:
        run_program("git", "init", "--quiet", cwd=source)
        run_program("git", "add", ".", cwd=source)
        run_program("git", "-c", "user.name=test", "-c", "user.email=test@example.com", "commit", "-qmCopy", cwd=source)
        requirement = f"git+{source.as_uri()}"
    run_program("uv", "venv", "--python", sys.executable, "environment")
    run_program("uv", "pip", "install", "--python", "environment/bin/python", requirement)
    shutil.rmtree(source)

    run_program("environment/bin/streamscale", "demo", "--duration-s=8", "--output=report")
    report = json.loads((tmp_path / "report/report.json").read_text())
    assert report["events_appended"] > 0
    assert set(report["violations"].values()) == {0}
    assert (tmp_path / "report/report.html").exists()


def get_specifier(name):
    dependencies = tomllib.loads((CHECKOUT / "pyproject.toml").read_text())["project"]["dependencies"]
    return next(each.specifier for each in map(Requirement, dependencies) if each.name == name)


def test_msgspec_is_new_enough_that_its_decode_errors_are_value_errors():
    """Malformed records become dead letters only then."""
    assert not list(get_specifier("msgspec").filter(["0.19.0", "0.20.0"]))


@pytest.mark.parametrize(("name", "version"), [("aiohttp", "3.10.0"), ("msgspec", "0.21.1")])
def test_version_with_which_the_api_answers_500_is_excluded(name, version):
    assert version not in get_specifier(name)
