"""The checker must accept the output of a record-at-a-time run, and detect each kind of damage to it."""

import time
from collections import defaultdict
from contextlib import closing, nullcontext

import msgspec
import numpy as np
import pytest

from streamscale.checkpoint.manifest import Checkpoint, EpochCut
from streamscale.checkpoint.references import OutputInfo, OutputRef
from streamscale.records.batch import Batch, concatenate_batches
from streamscale.scenario.checker import sequential
from streamscale.scenario.checker.job_checker import JobChecker
from streamscale.scenario.checker.pipeline import ChunkPool
from streamscale.scenario.measurements import OutputViolations
from streamscale.scenario.synthetic.records import OperatorLogic, compute_digest_terms, generate_events
from streamscale.scenario.synthetic.source import build_columns
from streamscale.scenario.traffic import AppendLog
from tests.support.scenarios import create_scenario

DURATION_S = 3
UPDATE_BYTES = 20


class RecordedRun:
    """Three checkpoints of a keyed job that keeps real payloads. batches[i] is the output of checkpoint i."""

    def __init__(self, directory):
        counter = {"state_update_bytes": UPDATE_BYTES, "selectivity": 1.5}
        self.job = create_scenario(directory, source={"peak_rate": 100, "key_count": 20}, counter=counter).jobs[0]
        self.logic = OperatorLogic(self.job, "counter")
        self.counters = defaultdict(lambda: (0, 0))
        self.payloads = list(map(bytearray, self.logic.generate_payloads(np.arange(20), is_preloaded=False)))
        self.checkpoints, self.batches = [], []
        traffic = self.job.sources["events"]
        log = AppendLog(traffic, DURATION_S)
        for epoch in range(DURATION_S):
            starts, ends = log.get_end_offsets(epoch), log.get_end_offsets(epoch + 1)
            _, keys, times_ms, ids = generate_events(traffic, log, np.arange(8), starts, ends - starts)
            values = np.array([self.apply_record(key, ids[[index]]) for index, key in enumerate(keys)], np.uint64)
            indexes, output_ids = self.logic.select_outputs(ids, times_ms)
            batch = Batch(keys, times_ms, build_columns(ids, values, 9)).take(indexes).with_columns(id=output_ids)
            self.batches.append(batch)
            cuts = [EpochCut(epoch, 0, {"events": dict(enumerate(ends.tolist()))})]
            partitions = {} if epoch else {"events": list("01234567")}
            outputs = [OutputRef(OutputInfo("store", epoch, 0, len(batch), 0), b"")]
            self.checkpoints.append(Checkpoint(epoch, 1, 0.0, cuts, partitions, outputs))

    def apply_record(self, key, ids):
        count, digest = self.counters[key]
        new_digest = (digest + int(compute_digest_terms(ids, np.array([count]))[0])) % 2**64
        self.counters[key] = (count + 1, new_digest)
        for index in range(UPDATE_BYTES):
            self.payloads[key][index] ^= (digest ^ new_digest) & 0xFF
        return (new_digest + self.payloads[key][self.logic.get_read_positions(ids)[0]]) % 2**64

    def find_violations(self, chunk_record_count=10**6):
        violations = OutputViolations()
        with closing(ChunkPool(violations)) as pool:
            checker = JobChecker(
                self.job, DURATION_S, lambda part: self.batches[part.info.epoch], pool, chunk_record_count
            )
            for checkpoint in self.checkpoints:
                checker.add_checkpoint(checkpoint)
            checker.finish()
        return violations


@pytest.fixture
def run(tmp_path):
    return RecordedRun(tmp_path)


@pytest.mark.parametrize("chunk_record_count", [1, 10**6])
def test_accepts_correct_output(run, chunk_record_count):
    assert run.find_violations(chunk_record_count) == OutputViolations()


def test_accepts_correct_output_with_too_many_keys_for_a_row_each(run, monkeypatch):
    monkeypatch.setattr(sequential, "MAX_DENSE_KEY_COUNT", 1)
    assert run.find_violations(1) == OutputViolations()


@pytest.mark.parametrize("has_error", [False, True])
def test_chunk_waits_for_the_state_of_a_delayed_or_failing_predecessor(run, monkeypatch, has_error):
    def generate_first_chunk_last(traffic, log, partitions, starts, counts):
        if len(starts) and not starts.any():
            time.sleep(0.2)
            if has_error:
                raise MemoryError
        return generate_events(traffic, log, partitions, starts, counts)

    monkeypatch.setattr(sequential, "generate_events", generate_first_chunk_last)
    with pytest.raises(MemoryError) if has_error else nullcontext():
        assert run.find_violations(1) == OutputViolations()


def test_accepts_any_order_between_keys(run):
    run.batches[1] = run.batches[1].take(np.argsort(-run.batches[1].keys, kind="stable"))
    assert run.find_violations() == OutputViolations()


def test_detects_lost_record(run):
    run.batches[1] = run.batches[1].take(np.arange(len(run.batches[1])) != 5)
    assert run.find_violations() == OutputViolations(lost=1)


@pytest.mark.parametrize("chunk_record_count", [1, 10**6])
@pytest.mark.parametrize("epoch", [1, 2])
def test_detects_duplicated_record(run, epoch, chunk_record_count):
    run.batches[epoch] = concatenate_batches([run.batches[epoch], run.batches[1].take([5])])
    assert run.find_violations(chunk_record_count) == OutputViolations(duplicated=1)


def test_detects_reordered_record(run):
    order, pair = np.arange(len(run.batches[1])), np.flatnonzero(run.batches[1].keys == 0)[:2]
    order[pair] = pair[::-1]
    run.batches[1] = run.batches[1].take(order)
    assert run.find_violations() == OutputViolations(reordered=1)


@pytest.mark.parametrize("column", ["value", "padding", "keys", "times_ms"])
def test_detects_wrong_value(run, column):
    batch = run.batches[1]
    (batch[column] if column in batch.columns else getattr(batch, column)).flat[5] += 1
    assert run.find_violations() == OutputViolations(wrong_value=1)


def test_detects_output_committed_after_its_offsets(run):
    count = len(run.batches[1])
    run.batches[2] = concatenate_batches([run.batches[1].take([count - 1]), run.batches[2]])
    run.batches[1] = run.batches[1].take(np.arange(count - 1))
    assert run.find_violations() == OutputViolations(wrong_value=1)


def test_detects_unreadable_part(run):
    count, run.batches[1] = len(run.batches[1]), None
    assert run.find_violations() == OutputViolations(lost=count)


def test_detects_events_that_no_cut_covers(run):
    totals = [sum(checkpoint.cuts[0].offsets["events"].values()) for checkpoint in run.checkpoints]
    del run.checkpoints[2]
    assert run.find_violations() == OutputViolations(lost=totals[2] - totals[1])


def test_detects_cut_that_moves_backwards(run):
    end_offset = run.checkpoints[1].cuts[0].offsets["events"][0]
    cuts = [EpochCut(2, 0, {"events": {0: end_offset - 2}}), *run.checkpoints[2].cuts]
    run.checkpoints[2] = msgspec.structs.replace(run.checkpoints[2], cuts=cuts)
    assert run.find_violations().duplicated == 2
