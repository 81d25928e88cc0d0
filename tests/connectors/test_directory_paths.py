from functools import partial
from pathlib import Path

import pytest

from streamscale.connectors import JsonLinesSink, JsonLinesSource, ParquetSink
from streamscale.errors import InvalidInputError


@pytest.mark.parametrize("create_connector", [JsonLinesSource, JsonLinesSink, partial(ParquetSink, columns={"a": int})])
@pytest.mark.parametrize("directory", ["gs://bucket/events", Path("s3://bucket/events"), "file:///events"])
def test_url_is_refused(create_connector, directory):
    with pytest.raises(InvalidInputError, match=r"is a URL with the scheme '(gs|s3|file)'"):
        create_connector(directory)


def test_source_refuses_s3():
    with pytest.raises(InvalidInputError, match="is a URL with the scheme 's3'"):
        JsonLinesSource("s3://bucket/events")


def test_path_with_a_colon_is_accepted(tmp_path):
    (directory := tmp_path / "s3:" / "events").mkdir(parents=True)
    assert JsonLinesSource(directory).list_partitions() == []
