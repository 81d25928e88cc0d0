import random
from itertools import accumulate

import pytest

from streamscale.connectors.files import line_files


@pytest.mark.parametrize("block_bytes", [1, 2, 7, 1000])
def test_lines_are_the_same_wherever_blocks_and_ranges_end(tmp_path, monkeypatch, block_bytes):
    monkeypatch.setattr(line_files, "_BLOCK_BYTES", block_bytes)
    monkeypatch.setattr(line_files, "_SCAN_BYTES", 3)
    generator = random.Random(0)
    lines = [b"x" * generator.randint(1, 9) + generator.choice([b"\n", b"\r", b"\r\n"]) for _ in range(20)]
    starts = [0, *accumulate(map(len, lines))]
    path = tmp_path / "events.jsonl"
    size_bytes = path.write_bytes(b"".join(lines) + b'{"half-written')
    with path.open() as file:
        for end in range(size_bytes + 2):
            expected = [(line, start) for line, start in zip(lines, starts, strict=False) if start < end]
            blocks = list(line_files.read_lines(file.fileno(), 0, end, is_final=False))
            assert [pair for block in blocks for pair in zip(*block[:2], strict=True)] == expected
            assert (blocks[-1][2] if blocks else 0) == starts[len(expected)]
