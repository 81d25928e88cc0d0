"""A rescale delays the admission of partitions, so two workers can discover one growing file under different names."""

import json
import random

import pytest

from streamscale.connectors import JsonLinesSource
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
