import pytest

from streamscale import Job
from streamscale.connectors import JsonLinesSource
from streamscale.errors import InvalidInputError


def test_two_sources_cannot_share_a_connector():
    job, connector = Job("job"), JsonLinesSource("input")
    job.source("billing", connector)
    job.source("archive", JsonLinesSource("input"))
    with pytest.raises(InvalidInputError, match="sources 'billing' and 'audit' have the same connector object"):
        job.source("audit", connector)
