"""File names after `repair-sink --rewind keep_TERM`. The backup has epoch 2."""

import errno
import json
import os
from unittest import mock

import pytest

from streamscale.api.sink_repair import KEEP_PREFIX, WITHDRAW_PREFIX
from streamscale.checkpoint.lineage import Lineage, generate_term_id
from streamscale.connectors import JsonLinesSink
from tests.connectors.test_file_cursors import consume_ids
from tests.connectors.test_publisher import create_publisher, publish_ids, variables  # noqa: F401
from tests.connectors.test_rewind_plan import LATEST, LOST, build_restored_lineage, request_rewind

RESTORED_LINEAGE = build_restored_lineage(3)


def test_new_files_sort_after_kept_files(tmp_path):
    sink = JsonLinesSink(tmp_path)
    publish_ids(create_publisher(sink, Lineage("id").enter_term(LOST, 2)), 9, 1)
    request_rewind(KEEP_PREFIX + LOST)
    publish_ids(create_publisher(sink, build_restored_lineage(3)), 4, 2)
    assert [json.loads(path.read_text())["id"] for path in sorted(tmp_path.glob("*.jsonl"))] == [1, 2]


def publish_epochs(directory, lineage, epochs, id_offset=0):
    """Each epoch is published by a new worker."""
    for epoch in epochs:
        assert publish_ids(create_publisher(JsonLinesSink(directory), lineage), epoch, id_offset + epoch) == epoch


@pytest.fixture
def directory(tmp_path):
    publish_epochs(tmp_path, Lineage("id").enter_term(LOST, 2), [3, 6])
    request_rewind(KEEP_PREFIX + LOST)
    return tmp_path


@pytest.mark.parametrize("has_attributes", [True, False])
def test_retries_keep_the_order_and_repeat_no_file(directory, monkeypatch, has_attributes):
    if not has_attributes:
        monkeypatch.setattr(os, "setxattr", mock.Mock(side_effect=OSError(errno.ENOTSUP, "Operation not supported")))
    publish_epochs(directory, RESTORED_LINEAGE, [2])
    publish_epochs(directory, RESTORED_LINEAGE, [3, 4, 3, 4], 100)
    assert consume_ids_of_term(directory, LOST) == [3, 6]
    publish_epochs(directory, RESTORED_LINEAGE, [4, 5, 6, 7, 6], 100)
    assert consume_ids(directory) == [2, 103, 104, 105, 106, 107]


def consume_ids_of_term(directory, term_id):
    paths = sorted(directory.glob(f"*+{term_id}.jsonl"))
    ids = [json.loads(path.read_text())["id"] for path in paths]
    for path in paths:
        path.unlink()
    return ids


def test_crash_before_the_cursor_repeats_no_consumed_file(directory):
    with mock.patch("os.setxattr", side_effect=SystemExit), pytest.raises(SystemExit):
        publish_epochs(directory, RESTORED_LINEAGE, [4], 100)
    assert consume_ids(directory) == [3, 6, 104]
    publish_epochs(directory, RESTORED_LINEAGE, [4], 100)
    assert os.listdir(directory) == []


@pytest.mark.parametrize(
    ("prefix", "expected"),
    [(KEEP_PREFIX, [3, 6, 104, 105, 205, 207, 208]), (WITHDRAW_PREFIX, [3, 6, 104, 205, 207, 208])],
)
def test_second_restore_finds_files_with_a_sort_epoch(directory, prefix, expected):
    publish_epochs(directory, RESTORED_LINEAGE, [4, 5], 100)
    lineage = RESTORED_LINEAGE.enter_term(generate_term_id(6000), 4)
    assert publish_ids(create_publisher(JsonLinesSink(directory), lineage), 5, 205) is None
    request_rewind(f"{KEEP_PREFIX}{LOST},{prefix}{LATEST}")
    publish_epochs(directory, lineage, [4, 5, 7, 8], 200)
    assert consume_ids(directory) == expected


def test_new_worker_keeps_the_name_order_after_a_consumer_removed_the_kept_files(tmp_path):
    publish_epochs(tmp_path, Lineage("id").enter_term(LOST, 2), [9])
    request_rewind(KEEP_PREFIX + LOST)
    old_publisher = create_publisher(JsonLinesSink(tmp_path), RESTORED_LINEAGE)
    publish_ids(old_publisher, 4, 104)
    consumed_ids = consume_ids(tmp_path)
    new_publisher = create_publisher(JsonLinesSink(tmp_path), RESTORED_LINEAGE)
    publish_ids(new_publisher, 5, 105)
    publish_ids(old_publisher, 6, 106)
    publish_ids(new_publisher, 7, 107)
    assert consumed_ids + consume_ids(tmp_path) == [9, 104, 105, 106, 107]
