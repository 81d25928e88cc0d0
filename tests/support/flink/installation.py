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
FLINK_HOME = Path(__file__).resolve().parents[3] / ".tools" / f"flink-{FLINK_VERSION}"
JOB_SOURCE_DIRECTORY = Path(__file__).parent / "jobs"


def install_flink() -> None:
    """Unpack the Flink distribution inside the PyFlink wheels into FLINK_HOME, unless it is there already."""
    FLINK_HOME.parent.mkdir(exist_ok=True)
    with open(FLINK_HOME.parent / "flink.lock", "w") as lock_file:
        fcntl.flock(lock_file, fcntl.LOCK_EX)
        if FLINK_HOME.exists():
            return
        with tempfile.TemporaryDirectory(dir=FLINK_HOME.parent) as directory:
            uv_path = shutil.which("uv")
            installer = (
                [uv_path, "pip", "install", "--python", sys.executable]
                if uv_path
                else [sys.executable, "-m", "pip", "install"]
            )
            packages = [f"apache-flink=={FLINK_VERSION}", f"apache-flink-libraries=={FLINK_VERSION}"]
            subprocess.run([*installer, "--no-deps", "--target", directory, *packages], check=True)
            distribution = Path(directory) / "pyflink"
            for script in (distribution / "bin").iterdir():
                script.chmod(0o755)
            distribution.rename(FLINK_HOME)


def compile_jobs(source_directories: list[Path], jar_path: Path) -> None:
    if not shutil.which("javac"):
        raise RuntimeError("javac is not on PATH; install JDK 17 or later (Debian: default-jdk-headless)")
    sources = [path for directory in source_directories for path in directory.glob("*.java")]
    class_path = FLINK_HOME / "lib" / f"flink-dist-{FLINK_VERSION}.jar"
    with tempfile.TemporaryDirectory() as class_directory:
        subprocess.run(["javac", "-proc:none", "-cp", class_path, "-d", class_directory, *sources], check=True)
        with zipfile.ZipFile(jar_path, "w") as jar:
            for path in Path(class_directory).iterdir():
                jar.write(path, path.name)


if __name__ == "__main__":
    install_flink()
