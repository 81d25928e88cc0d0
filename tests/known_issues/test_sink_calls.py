import dataclasses

import pytest

from streamscale.connectors import JsonLinesSink
from tests.connectors.test_custom_sink_calls import LINEAGE, replace_records
from tests.connectors.test_publisher import create_publisher, publish_ids


@pytest.mark.xfail(reason="A sink that always retries with new values stalls", strict=True, raises=AssertionError)
def test_retry_with_other_values_in_every_attempt_completes_the_part(tmp_path):
    class RetryingSink(JsonLinesSink):
        def publish(self, part):
            for loaded_s in (1.0, 2.0):
                super().publish(dataclasses.replace(part, batch=part.batch.with_columns(loaded_s=[loaded_s])))

    publisher = create_publisher(RetryingSink(tmp_path), LINEAGE)
    assert publish_ids(publisher, 1, 1) or publisher.publish_next(), publisher.stall_reason


@pytest.mark.xfail(reason="A sink that always retries with new values stalls", strict=True, raises=AssertionError)
def test_retry_with_a_newly_built_batch_in_every_attempt_completes_the_part(tmp_path):
    class RetryingSink(JsonLinesSink):
        def publish(self, part):
            for version in (1, 2):
                super().publish(replace_records(part, version))

    publisher = create_publisher(RetryingSink(tmp_path), LINEAGE)
    assert publish_ids(publisher, 1, 1) or publisher.publish_next(), publisher.stall_reason
