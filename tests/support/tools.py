"""Installs the programs that tests use, if they are missing. Usage: python -m tests.support.tools

Programs come from conda-forge, into .tools and without root. Those that it lacks come from apt.
"""

import asyncio
import os
import re
import shutil
import subprocess
import sys
import time
from pathlib import Path

ATTEMPT_COUNT = 3
RETRY_DELAY_S = 20
TOOLS_DIRECTORY = Path(__file__).resolve().parents[2] / ".tools"
CONDA_DIRECTORY = TOOLS_DIRECTORY / "conda"
# Program -> the packages that provide it.
CONDA_PACKAGES = {
    "etcd": "etcd",
    "etcdctl": "etcd",
    "minio": "minio-server",
    "kube-apiserver": "kubernetes-server",
    "helm": "kubernetes-helm",
    "initdb": "postgresql",
    "javac": "openjdk=17",
    "mvn": "maven openjdk=17",  # Its Java is on PATH too, so Flink must support it.
}
APT_PACKAGES = {"chromium": "chromium", "promtool": "prometheus"}
if os.geteuid() == 0 and shutil.which("apt-get"):
    # Root runs PostgreSQL as another user, who may be unable to enter the checkout.
    APT_PACKAGES["initdb"] = CONDA_PACKAGES.pop("initdb")


def extend_path():
    """Put the installed programs on PATH, and PostgreSQL's server programs, which Debian keeps off it."""
    directories = [
        *sorted(CONDA_DIRECTORY.glob("*/bin")),
        *os.environ["PATH"].split(os.pathsep),
        *sorted(Path("/usr/lib/postgresql").glob("*/bin"), reverse=True),
    ]
    os.environ["PATH"] = os.pathsep.join(dict.fromkeys(map(str, directories)))


def is_installed(program):
    extend_path()
    if program == "javac" and shutil.which(program):
        version = re.search(r"\d+", subprocess.run([program, "--version"], capture_output=True, text=True).stdout)
        return version is not None and int(version[0]) >= 17
    return shutil.which(program) is not None


async def install_conda_package(package, prefix):
    shutil.rmtree(prefix, ignore_errors=True)  # A failed download leaves a partial environment.
    if shutil.which("micromamba"):
        options = ["--yes", "--quiet", "--override-channels", "--channel", "conda-forge"]
        subprocess.run(["micromamba", "create", *options, "--prefix", prefix, *package.split()], check=True)
        return
    import rattler

    records = await rattler.solve(["conda-forge"], package.split(), virtual_packages=rattler.VirtualPackage.detect())
    await rattler.install(records, prefix, show_progress=False)


def install_apt_package(package):
    if not shutil.which("apt-get"):
        sys.exit(f"install {package} with the system's package manager, and run this command again")
    apt_get = [*([] if os.geteuid() == 0 else ["sudo"]), "env", "DEBIAN_FRONTEND=noninteractive", "apt-get"]
    subprocess.run([*apt_get, "update", "-qq"], check=True)
    subprocess.run([*apt_get, "install", "-qq", "--yes", "--no-install-recommends", package], check=True)


def install_missing_programs():
    for program, package in (CONDA_PACKAGES | APT_PACKAGES).items():
        if is_installed(program):
            continue
        print(f"Installing {package}", flush=True)
        if program in CONDA_PACKAGES:
            asyncio.run(install_conda_package(package, CONDA_DIRECTORY / program))
        else:
            install_apt_package(package)


def install_with_retries(install):
    """A package manager can fail at the first HTTP 503, and while another process holds its lock."""
    for _ in range(ATTEMPT_COUNT - 1):
        try:
            return install()
        except subprocess.CalledProcessError as error:
            print(f"{error} Retrying in {RETRY_DELAY_S} s.", flush=True)
            time.sleep(RETRY_DELAY_S)
    return install()


if __name__ == "__main__":
    install_with_retries(install_missing_programs)
