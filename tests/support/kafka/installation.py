"""Installs a broker and a schema registry from Maven Central. Usage: python -m tests.support.kafka.installation"""

import fcntl
import shutil
import subprocess
import tempfile
from pathlib import Path

from tests.support.tools import TOOLS_DIRECTORY, extend_path, install_with_retries

KAFKA_VERSION = "4.3.2"
REGISTRY_VERSION = "2.3.1.Final"
DEPENDENCY_PLUGIN = "org.apache.maven.plugins:maven-dependency-plugin:3.8.1"


def install_kafka():
    """Return the directory of the broker's jars."""
    return _install_artifacts(f"kafka-{KAFKA_VERSION}", "copy-dependencies")


def install_schema_registry():
    """Return the executable jar of Apicurio Registry, which also serves Confluent's API."""
    artifact = f"-Dartifact=io.apicurio:apicurio-registry-app:{REGISTRY_VERSION}:tar.gz:all"
    directory = _install_artifacts(f"apicurio-{REGISTRY_VERSION}", "unpack", artifact)
    return directory / f"apicurio-registry-app-{REGISTRY_VERSION}-runner.jar"


def _install_artifacts(name, goal, *properties):
    """Run a goal of DEPENDENCY_PLUGIN, unless its output is in .tools already, and return that directory."""
    TOOLS_DIRECTORY.mkdir(exist_ok=True)
    with open(TOOLS_DIRECTORY / "kafka.lock", "w") as lock_file:
        fcntl.flock(lock_file, fcntl.LOCK_EX)
        if not (TOOLS_DIRECTORY / name).exists():
            with tempfile.TemporaryDirectory(dir=TOOLS_DIRECTORY) as directory:
                shutil.copy(Path(__file__).with_name("pom.xml"), directory)  # Maven writes files beside it.
                command = ["mvn", "--batch-mode", "--quiet", f"{DEPENDENCY_PLUGIN}:{goal}", *properties]
                command += [f"-Dkafka.version={KAFKA_VERSION}", f"-DoutputDirectory={directory}/jars"]
                subprocess.run(command, cwd=directory, check=True)
                Path(directory, "jars").rename(TOOLS_DIRECTORY / name)
    return TOOLS_DIRECTORY / name


if __name__ == "__main__":
    extend_path()
    install_with_retries(install_kafka)
    install_with_retries(install_schema_registry)
