"""Releases up to 0.4 could commit a part that cannot be decoded or printed. `read` continues after it."""

import pytest

from streamscale.cli.read import _print_output
from streamscale.cluster.store_reads import OutputPart
from streamscale.errors import ClusterUnavailableError
from streamscale.records.batch import Batch
from streamscale.records.encoding import encode_batch
from tests.support.unreadable_parts import encode_unreadable_part


@pytest.mark.parametrize("dtype", ["numbers", "<c8"])
def test_unreadable_part_is_a_gap(capfd, dtype):
    contents = [encode_unreadable_part(dtype), encode_batch(Batch.from_records([0], 0, ["later"]))]
    parts = [OutputPart(epoch, content) for epoch, content in enumerate(contents, 7)]
    with pytest.raises(ClusterUnavailableError, match="gaps: 1"):
        _print_output(parts, with_metadata=False)
    stdout, stderr = capfd.readouterr()
    assert stdout == '"later"\n'
    assert "gap in the output: a part of epoch 7" in stderr
