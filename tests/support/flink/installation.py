"""Installs Apache Flink from PyPI into .tools and compiles jobs against it.

Usage: python -m tests.support.flink.installation
"""

import fcntl
import shutil
import subprocess
import sys
import tempfile
import zipfile
from pathlib import Path

FLINK_VERSION = "2.4.0"
OLDER_FLINK_VERSIONS = ("1.20.4", "2.1.0")
TOOLS_DIRECTORY = Path(__file__).resolve().parents[3] / ".tools"
JOB_SOURCE_DIRECTORY = Path(__file__).parent / "jobs"


def install_flink(version: str = FLINK_VERSION) -> Path:
    """Unpack the Flink distribution inside the PyFlink wheels, unless it is there already, and return its directory."""
    home = TOOLS_DIRECTORY / f"flink-{version}"
    home.parent.mkdir(exist_ok=True)
    with open(home.parent / "flink.lock", "w") as lock_file:
        fcntl.flock(lock_file, fcntl.LOCK_EX)
        if home.exists():
            return home
        with tempfile.TemporaryDirectory(dir=home.parent) as directory:
            uv_path = shutil.which("uv")
            installer = (
                [uv_path, "pip", "install", "--python", sys.executable]
                if uv_path
                else [sys.executable, "-m", "pip", "install"]
            )
            packages = [f"apache-flink=={version}", f"apache-flink-libraries=={version}"]
            subprocess.run([*installer, "--no-deps", "--target", directory, *packages], check=True)
            distribution = Path(directory) / "pyflink"
            for script in (distribution / "bin").iterdir():
                script.chmod(0o755)
            distribution.rename(home)
    return home


def compile_jobs(source_directories: list[Path], jar_path: Path, home: Path) -> None:
    if not shutil.which("javac"):
        raise RuntimeError("javac is not on PATH; install JDK 17 or later (Debian: default-jdk-headless)")
    sources = [path for directory in source_directories for path in directory.glob("*.java")]
    class_path = next(home.glob("lib/flink-dist-*.jar"))
    with tempfile.TemporaryDirectory() as class_directory:
        subprocess.run(["javac", "-proc:none", "-cp", class_path, "-d", class_directory, *sources], check=True)
        with zipfile.ZipFile(jar_path, "w") as jar:
            for path in Path(class_directory).iterdir():
                jar.write(path, path.name)


if __name__ == "__main__":
    for version in (FLINK_VERSION, *OLDER_FLINK_VERSIONS):
        install_flink(version)
