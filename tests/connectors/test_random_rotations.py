"""Two logs under random rotation schemes, through restarts, rescales and copies of their directory."""

import json
import os
import random
import shutil
import time

import pytest

from streamscale import get_context
from streamscale.connectors import JsonLinesSource
from streamscale.connectors.files import listed_file
from tests.connectors.test_file_rotation import compress_file
from tests.support.source_job import SourceJob


class LogWriter:
    def __init__(self, directory, name, header, generator):
        self.name, self.path, self.record_count = name, directory / f"{name}.jsonl", 0
        self._header, self._generation_count = header, 0
        self._copies, self._delays_compression = generator.random() < 0.4, generator.random() < 0.5
        self._suffix, self._padding = generator.choice([None, None, "gz", "xz"]), "x" * generator.choice([0, 300])
        self.name_format = generator.choice([f"{name}.jsonl.{{}}", f"{name}.{{}}.jsonl"])

    def append_records(self, count, is_input=True):
        with self.path.open("a") as file:
            file.write("" if file.tell() else self._header)
            for _ in range(count):
                index = self.record_count if is_input else -1 - self._generation_count
                file.write(json.dumps({"log": self.name, "index": index, "padding": self._padding}) + "\n")
                self.record_count += is_input
        os.utime(self.path, ns=(0, time.time_ns()))  # The kernel's file times have a resolution of 4 ms.

    def rotate_file(self):
        for counter in range(self._generation_count, 0, -1):
            for suffix in ("", f".{self._suffix}"):
                if (path := self._get_path(counter, suffix)).exists():
                    path.rename(self._get_path(counter + 1, suffix))
        (shutil.copy2 if self._copies else os.rename)(self.path, self._get_path(1))
        self.path.write_text("")
        self._generation_count += 1
        if self._suffix and (path := self._get_path(1 + self._delays_compression)).exists():
            compress_file(path, self._suffix)

    def _get_path(self, counter, suffix=""):
        return self.path.with_name(self.name_format.format(counter) + suffix)


@pytest.mark.parametrize("seed", range(30))
def test_each_record_is_read_once_and_in_order(tmp_path, monkeypatch, seed):
    generator, directory = random.Random(seed), tmp_path / "input"
    directory.mkdir()
    header = generator.choice(["", '{"header": 1}\n', json.dumps({"header": "x" * 5000}) + "\n"])
    writers = [LogWriter(directory, name, header, generator) for name in ("app", "web")]
    for writer in writers:
        for _ in range(generator.randrange(3) * writer.name_format.endswith("{}")):
            writer.append_records(3, is_input=False)
            writer.rotate_file()
    monkeypatch.setattr(listed_file, "ROTATION_TIMEOUT_S", 0)
    monkeypatch.setattr(get_context(), "submitted_at_s", time.time())
    for writer in writers:
        writer.append_records(1)
    job = SourceJob(lambda: JsonLinesSource(directory), worker_count=2)
    records = job.read_records()

    def append_records(writer):
        writer.append_records(generator.randint(0, 30))

    def rotate_file(writer):
        writer.rotate_file()
        writer.append_records(generator.randint(0 if header else 1, 2))

    def run_epoch(_writer):
        records.extend(job.run_epoch(generator.choice([1, 5, 1000])))

    def replace_by_copy(writer):
        os.replace(shutil.copy2(writer.path, directory / ".temporary"), writer.path)

    def copy_directory(_writer):
        copy = shutil.copytree(directory, tmp_path / "copy")
        shutil.rmtree(directory)
        copy.rename(directory)
        job.restart()

    operations = [append_records, rotate_file, run_epoch, replace_by_copy, copy_directory]
    operations += [lambda _: job.restart(), lambda _: job.rescale()]
    for operation in generator.choices(operations, [10, 5, 12, 1, 1, 2, 2], k=60):
        operation(generator.choice(writers))
    for _ in range(2):
        records += job.read_records() + job.read_records()
        assert not any(reader.describe_warning() for reader in job.readers)
        job.restart()
    for writer in writers:
        assert [each["index"] for each in records if each.get("log") == writer.name] == list(range(writer.record_count))
