"""A read through a controller continues after interruptions at any frame."""

import random
from types import SimpleNamespace

import pytest

from streamscale.checkpoint.output_stream import EncodedPart, OutputStart
from streamscale.checkpoint.reader import OutputGapError
from streamscale.cli import job_data
from streamscale.cluster.client import ReadInterruptedError
from streamscale.cluster.store_reader import _skip_received
from streamscale.cluster.store_reads import Notice, OutputPart, OutputRequest


def read_with_interruptions(monkeypatch, list_items, is_interrupted):
    def stream_frames(_, request):
        for frame in _skip_received(list_items(), request):
            if is_interrupted():
                raise ReadInterruptedError
            yield frame

    monkeypatch.setattr(job_data, "_RETRY_INTERVAL_S", 0)
    client = SimpleNamespace(
        has_team_token=True,
        get_output_location=lambda _: None,
        get_job=lambda _: SimpleNamespace(job_id="id"),
        stream_frames=stream_frames,
    )
    return list(job_data.read_job_data(client, "job", OutputRequest()))


@pytest.mark.parametrize("seed", range(30))
def test_each_part_arrives_once_and_no_gap_is_hidden(monkeypatch, seed):
    generator = random.Random(seed)
    epochs = sorted(generator.choices(range(1, 30), k=100))
    items = [
        EncodedPart(epoch, b"%d" % index) if generator.random() < 0.95 else OutputGapError(index)
        for index, epoch in enumerate(epochs)
    ]
    frames = read_with_interruptions(monkeypatch, lambda: items, lambda: generator.random() < 0.4)
    assert [(frame.epoch, frame.content) for frame in frames if isinstance(frame, OutputPart)] == [
        item for item in items if isinstance(item, EncodedPart)
    ]
    gaps = {f"gap in the output: {item}" for item in items if isinstance(item, OutputGapError)}
    assert {frame.text for frame in frames if isinstance(frame, Notice) and frame.is_gap} == gaps


def test_output_that_expires_during_an_interruption_is_a_gap(monkeypatch):
    parts = [EncodedPart(epoch, b"") for epoch in (1, 2, 3)]
    attempts, interruptions = iter([parts, [OutputStart(2), parts[2]]]), iter([False, True, False, False])
    first, gap, last = read_with_interruptions(monkeypatch, attempts.__next__, interruptions.__next__)
    assert (first.epoch, gap.is_gap, last.epoch) == (1, True, 3)


def test_controller_that_always_fails_ends_the_read(monkeypatch):
    with pytest.raises(ReadInterruptedError):
        read_with_interruptions(monkeypatch, lambda: [EncodedPart(1, b"")], lambda: True)
