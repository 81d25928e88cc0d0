"""Installs the Apache Kafka broker from Maven Central into .tools. Usage: python -m tests.support.kafka.installation"""

import fcntl
import subprocess
import tempfile
from pathlib import Path

from tests.support.tools import TOOLS_DIRECTORY, extend_path, install_with_retries

KAFKA_VERSION = "4.3.2"
COPY_GOAL = "org.apache.maven.plugins:maven-dependency-plugin:3.8.1:copy-dependencies"


def install_kafka():
    """Download the broker's jars, unless they are there already, and return their directory."""
    jar_directory = TOOLS_DIRECTORY / f"kafka-{KAFKA_VERSION}"
    TOOLS_DIRECTORY.mkdir(exist_ok=True)
    with open(TOOLS_DIRECTORY / "kafka.lock", "w") as lock_file:
        fcntl.flock(lock_file, fcntl.LOCK_EX)
        if not jar_directory.exists():
            with tempfile.TemporaryDirectory(dir=TOOLS_DIRECTORY) as directory:
                command = ["mvn", "--batch-mode", "--quiet", "--file", Path(__file__).with_name("pom.xml"), COPY_GOAL]
                properties = [f"-Dkafka.version={KAFKA_VERSION}", f"-DoutputDirectory={directory}/jars"]
                subprocess.run([*command, *properties], check=True)
                Path(directory, "jars").rename(jar_directory)
    return jar_directory


if __name__ == "__main__":
    extend_path()
    install_with_retries(install_kafka)
