"""A rescale delays the admission of partitions, so two workers can discover one growing file under different names."""

import json
import random
import time

import pytest

from streamscale import get_context
from streamscale.connectors import JsonLinesSource
from streamscale.connectors.files import listed_file
from tests.connectors.test_random_rotations import LogWriter
from tests.support.source_job import SourceJob


@pytest.mark.parametrize("seed", range(40))
def test_file_that_several_workers_discover_is_read_once(tmp_path, seed):
    generator, counts, records = random.Random(seed), {}, []
    options = {"time": "at", "time_format": "ms"} if seed % 2 else {}
    job = SourceJob(lambda: JsonLinesSource(tmp_path, **options), worker_count=generator.randint(2, 3))

    def append_record(name):
        with (tmp_path / f"{name}.jsonl").open("a") as file:
            record = {"log": name, "index": counts.get(name, 0), "at": 1_700_000_000_000 + sum(counts.values())}
            file.write(json.dumps(record) + "\n")
        counts[name] = record["index"] + 1

    for name in "abcdefgh":
        for _ in range(generator.randint(1, 5)):
            append_record(name)
            append_record(generator.choice(list(counts)))
            records += job.run_epoch(admits_partitions=generator.random() < 0.3)
            generator.choices([job.rescale, job.restart, lambda: None], [10, 1, 5])[0]()
    for _ in range(2):
        records += job.read_records() + job.read_records()
        assert not any(reader.describe_warning() for reader in job.readers)
        job.restart()
    for name, count in counts.items():
        assert [each["index"] for each in records if each["log"] == name] == list(range(count))


class DelayedJob(SourceJob):
    """As in EpochTracker, an admission has the discoveries of one epoch since the previous admission."""

    def __init__(self, create_source, generator):
        self._random, self._reports = generator, [[]]
        super().__init__(create_source, worker_count=3)

    def restart(self, create_source=None):
        self._reports = [[]]
        super().restart(create_source)

    def run_epoch(self, record_limit=1000, admits_partitions=True):
        self._discovered = self._random.choice(self._reports[-3:]) if admits_partitions else []
        self._reports = [] if self._discovered else self._reports
        records = super().run_epoch(record_limit)
        self._reports.append(self._discovered)
        return records


@pytest.mark.parametrize("seed", range(40))
def test_each_generation_is_admitted_once(tmp_path, monkeypatch, seed):
    """A second partition of one generation would follow the copy that copytruncate makes."""
    monkeypatch.setattr(listed_file, "ROTATION_TIMEOUT_S", 0)
    monkeypatch.setattr(get_context(), "submitted_at_s", time.time() - 1)
    generator, records = random.Random(seed), []
    writers = [LogWriter(tmp_path, name, "", generator) for name in ("app", "web")]
    job, generation_count = DelayedJob(lambda: JsonLinesSource(tmp_path), generator), len(writers)
    for writer in writers:
        writer.name_format = f"{writer.name}.jsonl.{{}}"
        writer.append_records(1)
    for _ in range(25):
        if generator.random() < 0.25:
            generator.choice(writers).rotate_file()
            generation_count += 1
        for writer in writers:
            writer.append_records(generator.randint(1, 3))
        records += job.run_epoch(admits_partitions=generator.random() < 0.3)
        generator.choices([job.rescale, job.restart, lambda: None], [10, 1, 15])[0]()
    records += job.read_records() + job.read_records()
    for writer in writers:
        assert [each["index"] for each in records if each["log"] == writer.name] == list(range(writer.record_count))
    assert len(job.names) == generation_count
