import json

import msgspec
import pytest

from streamscale.engine.worker.failures import describe_failure
from streamscale.error_messages import describe_error
from streamscale.errors import InvalidInputError
from streamscale.protocol.worker import JobProgram
from streamscale.redaction import filter_json, mark_private, redact_text, reveal_text
from streamscale.submission.program import format_job_traceback, load_job


@pytest.mark.parametrize(
    ("code", "expected"),
    [
        ("raise ValueError('s3cret')", "ValueError: [redacted]"),
        ("int('s3cret')", "ValueError: [redacted]"),
        ("open('/absent/s3cret')", "FileNotFoundError: [Errno 2] No such file or directory[redacted]"),
        ("import psycopg; psycopg.conninfo.conninfo_to_dict('postgresql://a:s3cret%zz@b')", "Error: [redacted]"),
        ("import streamscale; streamscale.Job('a', key_groups=1.5)  # s3cret", "is 1.5; expected an integer"),
    ],
)
def test_only_text_that_streamscale_wrote_is_public(code, expected):
    with pytest.raises(InvalidInputError) as caught:
        load_job(JobProgram("job.py", code))
    text = f"{describe_error(caught.value)}\n{format_job_traceback(caught.value)}"
    assert "s3cret" in reveal_text(text)
    assert redact_text(text).splitlines()[0].endswith(expected)
    assert not any("s3c" in redact_text(text[:length]) for length in range(len(text) + 1))


@pytest.mark.parametrize("secret", ['a"b', "a\\", "a\nb", "a⟧b", mark_private("a") + "b"])
def test_json_stays_valid_when_a_span_is_truncated(secret):
    document = msgspec.json.encode([f"error: {mark_private(secret)}."[:-2], f"{mark_private(secret)}.", "public"])
    assert json.loads(filter_json(document, False)) == ["error: [redacted]", "[redacted].", "public"]
    assert json.loads(filter_json(document, True))[1] == f"{reveal_text(mark_private(secret))}."


def test_description_of_an_error_with_a_lone_surrogate_can_be_sent():
    assert msgspec.msgpack.encode(describe_failure(ValueError("title \ud83d"))).count(rb"title \ud83d") == 2
    with pytest.raises(InvalidInputError) as caught:
        load_job(JobProgram("job-\udcff.py", ""))
    assert rb"job-\udcff.py" in msgspec.msgpack.encode(describe_error(caught.value))
