"""After a restore, workers must discover again the files that appeared after the savepoint."""

import subprocess

import pytest

from streamscale.api.connectors import InputDeletedError
from streamscale.connectors import JsonLinesSource
from streamscale.engine.sources import verification as source_verification


@pytest.mark.parametrize(
    ("command", "is_found"),
    [
        ("true", True),
        ("mv later.jsonl other.jsonl", True),
        ("mv later.jsonl later.done", False),
        ("gzip later.jsonl", False),
    ],
)
def test_later_file_must_be_discoverable(tmp_path, monkeypatch, command, is_found):
    monkeypatch.setattr(source_verification, "_DISCOVERY_TIMEOUT_S", 0.0, raising=False)
    (tmp_path / "first.jsonl").write_text('{"amount": 1}\n')
    names = JsonLinesSource(tmp_path).list_partitions()
    (tmp_path / "later.jsonl").write_text('{"amount": 2}\n')
    later_names = [name for name in JsonLinesSource(tmp_path).list_partitions() if name not in names]
    subprocess.run(command.split(), cwd=tmp_path, check=True)
    if is_found:
        source_verification.verify_positions(JsonLinesSource(tmp_path), names, {}, {}, later_names)
    else:
        with pytest.raises(InputDeletedError, match=r"later\.jsonl"):
            source_verification.verify_positions(JsonLinesSource(tmp_path), names, {}, {}, later_names)
