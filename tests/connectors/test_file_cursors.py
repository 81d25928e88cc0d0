"""A file sink whose consumer removes the files."""

import errno
import json
import os
from contextlib import suppress
from unittest import mock

import pytest

from streamscale import get_context
from streamscale.api.sink_repair import get_rewind_variable
from streamscale.checkpoint.lineage import Lineage, generate_term_id
from streamscale.connectors import JsonLinesSink
from streamscale.connectors.files.file_cursors import FileCursors
from tests.connectors.test_publisher import create_publisher, publish_ids
from tests.connectors.test_sinks import build_part

LINEAGE = Lineage("id").enter_term("a1", 0)


def publish_epoch(directory, epoch, lineage=LINEAGE):
    return publish_ids(create_publisher(JsonLinesSink(directory), lineage), epoch, epoch)


def consume_ids(directory):
    paths = sorted(directory.glob("*.jsonl"))
    ids = [json.loads(path.read_text())["id"] for path in paths]
    for path in paths:
        path.unlink()
    return ids


def test_file_that_a_consumer_has_taken_is_not_written_again(tmp_path):
    publish_ids(create_publisher(JsonLinesSink(tmp_path), Lineage("id")), 1, 1)
    next(tmp_path.glob("*.jsonl")).unlink()
    # The attempt crashes before the part's receipt is logged.
    publish_ids(create_publisher(JsonLinesSink(tmp_path), Lineage("id")), 1, 1)
    assert list(tmp_path.glob("*.jsonl")) == []


def test_consumed_files_of_two_terms_are_not_written_again(tmp_path):
    for expected in ([1, 2, 3], []):
        for epoch in (1, 2, 3):
            assert publish_epoch(tmp_path, epoch, LINEAGE.enter_term("b2", 2)) == epoch
        assert (consume_ids(tmp_path), os.listdir(tmp_path)) == (expected, [])


def publish_until_crash(tmp_path, monkeypatch, crash_index):
    def wrap_call(function):
        def call_or_crash(*arguments):
            if next(call_indexes) == crash_index:
                raise SystemExit
            return function(*arguments)

        return call_or_crash

    call_indexes = iter(range(100))
    with monkeypatch.context() as patch, suppress(SystemExit):
        for name in ("fsync", "replace", "setxattr"):
            patch.setattr(os, name, wrap_call(getattr(os, name)))
        publish_epoch(tmp_path, 1)


@pytest.mark.parametrize("crash_index", range(8))
def test_deleting_hidden_files_after_a_crash_loses_nothing(tmp_path, monkeypatch, crash_index):
    publish_until_crash(tmp_path, monkeypatch, crash_index)
    for path in tmp_path.glob(".*.pending"):
        path.unlink()
    assert (publish_epoch(tmp_path, 1), consume_ids(tmp_path)) == (1, [1])


@pytest.mark.parametrize("crash_index", range(8))
def test_consumer_gets_a_part_once_after_a_crash_at_any_step(tmp_path, monkeypatch, crash_index):
    publish_until_crash(tmp_path, monkeypatch, crash_index)
    ids = consume_ids(tmp_path)
    assert publish_epoch(tmp_path, 1) == 1
    assert (ids + consume_ids(tmp_path), os.listdir(tmp_path)) == ([1], [])


@pytest.mark.parametrize("deletes_all_files", [True, False])
def test_pending_file_that_is_deleted_under_a_worker_is_written_again(tmp_path, deletes_all_files):
    def delete_and_replace(source, target):
        if source.suffix == ".pending":
            for path in tmp_path.iterdir() if deletes_all_files else [source]:
                path.unlink()
        replace_file(source, target)

    replace_file = os.replace
    with mock.patch("os.replace", delete_and_replace):
        assert publish_epoch(tmp_path, 1) is None
    assert (publish_epoch(tmp_path, 1), consume_ids(tmp_path)) == (1, [1])


@pytest.mark.parametrize("code", [errno.ENOTSUP, errno.ENOSPC, errno.EPERM])
def test_directory_without_extended_attributes_gets_every_part(tmp_path, monkeypatch, code):
    for name in ("setxattr", "getxattr", "listxattr") if code == errno.ENOTSUP else ("setxattr",):
        monkeypatch.setattr(os, name, mock.Mock(side_effect=OSError(code, os.strerror(code))))
    assert [publish_epoch(tmp_path, epoch) for epoch in (1, 2, 1)] == [1, 2, 1]
    assert (consume_ids(tmp_path), os.listdir(tmp_path)) == ([1, 2], [".streamscale-cursors"])
    assert (publish_epoch(tmp_path, 2), consume_ids(tmp_path)) == (2, [])


def test_wide_sink_repeats_no_consumed_file(tmp_path):
    for expected in (list(range(300)), []):
        sink = JsonLinesSink(tmp_path)
        for index in range(300):
            sink.publish(build_part(1, [{"id": index}], part_index=index))
        assert consume_ids(tmp_path) == expected


def test_worker_that_was_paused_before_its_first_file_repeats_no_consumed_file(tmp_path):
    lineage = Lineage("id").enter_term(generate_term_id(1.7e9), 0)
    publish_epoch(tmp_path, 1, lineage.enter_term(generate_term_id(1.7e9 + 60), 1))
    assert (consume_ids(tmp_path), publish_epoch(tmp_path, 1, lineage), consume_ids(tmp_path)) == ([1], 1, [])


def test_consumed_output_of_lost_commits_stalls_the_sink(tmp_path, monkeypatch):
    for epoch in (1, 2):
        publish_epoch(tmp_path, epoch)
    consume_ids(tmp_path)
    restored = LINEAGE.enter_term("b2", 1)
    assert publish_epoch(tmp_path, 2, restored) is None
    with monkeypatch.context() as patch:
        patch.setattr(get_context(), "variables", {get_rewind_variable("output"): "a1"})
        # The directory's files may have been restored too, so an unpublished part of the backup is written.
        assert publish_epoch(tmp_path, 1, restored) == 1
    assert (publish_epoch(tmp_path, 2, restored), consume_ids(tmp_path)) == (2, [1, 2])


def test_paused_worker_does_not_write_a_consumed_file_again(tmp_path):
    class PausedSink(JsonLinesSink):
        def _encode_records(self, records):
            assert [publish_epoch(tmp_path, epoch) for epoch in (1, 2)] == consume_ids(tmp_path) == [1, 2]
            return super()._encode_records(records)

    assert publish_ids(create_publisher(PausedSink(tmp_path), LINEAGE), 1, 1) == 1
    assert (publish_epoch(tmp_path, 2), os.listdir(tmp_path)) == (2, [])


def test_directory_that_is_restored_in_place_gets_the_unpublished_output_of_the_backup(tmp_path):
    """Term a1 commits epoch 1 before the backup. Term b2 publishes it, and the restored store lacks that term."""
    assert (publish_epoch(tmp_path, 1, LINEAGE.enter_term("b2", 1)), consume_ids(tmp_path)) == (1, [1])
    restored = LINEAGE.enter_term("c3", 1)
    for lineage, expected in [(restored, [1]), (restored, []), (restored.enter_term("d4", 2), [])]:
        assert (publish_epoch(tmp_path, 1, lineage), consume_ids(tmp_path)) == (1, expected)


def test_two_restarts_without_a_checkpoint_repeat_no_consumed_file(tmp_path):
    lineage, ids = LINEAGE, []
    for term_id in ("b2", "c3"):
        lineage = lineage.enter_term(term_id, 1)
        publish_epoch(tmp_path, 1, lineage)
        ids += consume_ids(tmp_path)
    assert ids == [1]


def test_worker_that_resumes_after_a_takeover_repeats_no_consumed_file(tmp_path):
    class PausedSink(JsonLinesSink):
        def _encode_records(self, records):
            publish_epoch(tmp_path, 1, LINEAGE.enter_term("b2", 1))
            ids.extend(consume_ids(tmp_path))
            return super()._encode_records(records)

    ids = []
    publish_ids(create_publisher(PausedSink(tmp_path), LINEAGE), 1, 1)
    assert ids + consume_ids(tmp_path) == [1]


def test_worker_that_was_paused_between_parts_repeats_no_consumed_file(tmp_path):
    publish_ids(publisher := create_publisher(JsonLinesSink(tmp_path), LINEAGE), 1, 1)
    for epoch in (2, 3):
        publish_epoch(tmp_path, epoch, LINEAGE.enter_term("b2", 2))
    assert consume_ids(tmp_path) == [1, 2, 3]
    assert (publish_ids(publisher, 2, 2), os.listdir(tmp_path)) == (2, [])


def test_worker_that_resumes_after_two_takeovers_repeats_no_consumed_file(tmp_path):
    publish_ids(publisher := create_publisher(JsonLinesSink(tmp_path), LINEAGE), 1, 1)
    for epoch in (2, 3, 4):
        publish_epoch(tmp_path, epoch, LINEAGE.enter_term("b2", 2).enter_term("c3", 3))
    consume_ids(tmp_path)
    publish_ids(publisher, 2, 2)
    assert consume_ids(tmp_path) == []


def test_node_from_before_a_restore_makes_no_worker_omit_a_part(tmp_path):
    publisher = create_publisher(JsonLinesSink(tmp_path), LINEAGE.enter_term("d4", 1))
    assert publish_ids(publisher, 2, 2) == 2
    cursors = FileCursors(tmp_path, "job+output+id+.jsonl", ("a1", "b2", "c3"))
    cursors.write_epoch(0, "c3", 8)
    assert publish_ids(publisher, 3, 3) == 3
    cursors.write_epoch(0, "b2", 7)
    cursors.write_epoch(0, "c3", 9)
    assert publish_ids(publisher, 4, 4) is None
    assert "another coordinator" in publisher.stall_reason
