"""The batch functions of synthetic map, keyed, window and sink operators."""

from collections.abc import Iterator

import numpy as np
from numpy.typing import DTypeLike

from streamscale.api.public import BatchState
from streamscale.graph.key_groups import Hashes
from streamscale.records.batch import Array, Batch
from streamscale.scenario.model import ScenarioJob
from streamscale.scenario.synthetic.clock import RunClock
from streamscale.scenario.synthetic.costs import OperatorCost
from streamscale.scenario.synthetic.records import (
    OperatorLogic,
    compute_digest_terms,
    get_padding_word_count,
    split_rows,
)
from streamscale.scenario.synthetic.source import build_columns, convert_to_columns

# The keys offered to a worker at once hold at most this much payload.
PRELOAD_CHUNK_BYTES = 16 * 2**20
# Copying a payload up to this size costs less than indexing it for each record in Python.
MAX_JOINED_PAYLOAD_BYTES = 512


class SyntheticOperator:
    def __init__(self, job: ScenarioJob, name: str, clock: RunClock) -> None:
        self._table = job.operators[name]
        self._key_count = job.key_counts[name]
        self.logic = OperatorLogic(job, name)
        self.cost = OperatorCost(job, name, clock)
        self._padding_word_count = get_padding_word_count(job)
        self._is_per_record = job.table.per_record

    def get_state_columns(self) -> dict[str, DTypeLike]:
        columns: dict[str, DTypeLike] = {"count": np.int64, "digest": np.uint64}
        if self._table.state_bytes_per_key:
            columns["payload"] = bytes
        if self._table.kind == "window":
            columns["total"] = np.uint64
        return columns

    def get_keys(self, batch: Batch) -> Array:
        return self.logic.get_keys(batch.keys, self._get_columns(batch)["id"])

    def list_initial_keys(self) -> Iterator[Array]:
        chunk_length = max(1, PRELOAD_CHUNK_BYTES // (self._table.state_bytes_per_key + 64))
        for start in range(0, self._key_count if self._table.preload_state else 0, chunk_length):
            yield np.arange(start, min(start + chunk_length, self._key_count))

    def initialize_state(self, state: BatchState) -> None:
        state["count"] = np.zeros(len(state), np.int64)
        if self._table.state_bytes_per_key:
            state["payload"] = self.logic.generate_payloads(state.keys, is_preloaded=True)

    def map_batch(self, batch: Batch) -> Batch:
        self.cost.spend_time(len(batch))
        indexes, ids = self.logic.select_outputs(batch["id"], batch.times_ms)
        return (batch if indexes is None else batch.take(indexes)).with_columns(id=ids)

    def process_batch(self, batch: Batch, state: BatchState) -> Batch:
        return self.map_batch(batch.with_columns(value=self._update_state(batch, state)))

    def add_to_windows(self, batch: Batch, state: BatchState) -> None:
        self.cost.spend_time(len(batch))
        totals = state["total"]
        np.add.at(totals, state.key_indexes, self._update_state(self._get_columns(batch), state))
        state["total"] = totals

    def get_window_results(self, state: BatchState, ends_ms: Array) -> dict[str, Array]:
        return self.build_result_columns(state.keys, ends_ms, state["total"])

    def build_result_columns(self, keys: Array, ends_ms: Array, totals: Hashes) -> dict[str, Array]:
        ids = self.logic.get_window_result_ids(keys, ends_ms)
        return build_columns(ids, totals, self._padding_word_count, self._is_per_record)

    def write_batch(self, batch: Batch) -> Batch:
        self.cost.spend_time(len(batch))
        return self._get_columns(batch)

    def _get_columns(self, batch: Batch) -> Batch:
        return convert_to_columns(batch, self._padding_word_count) if self._is_per_record else batch

    def _update_state(self, batch: Batch, state: BatchState) -> Hashes:
        """Apply each record to its key's state. Return the key's digest after it, plus the payload byte it read."""
        counts, old_digests = state["count"], state["digest"]
        order, record_counts = state.grouped_order, state.record_counts
        ends = np.cumsum(record_counts)
        starts = ends - record_counts
        positions = np.arange(len(batch)) + np.repeat(counts - starts, record_counts)
        terms = compute_digest_terms(batch["value"][order], positions)
        sums = np.cumsum(terms)
        sums += np.repeat(old_digests - (sums[starts] - terms[starts]), record_counts)
        digests = np.empty(len(batch), np.uint64)
        digests[order] = sums
        new_digests = sums[ends - 1]
        state["count"], state["digest"] = counts + record_counts, new_digests
        if self._table.state_bytes_per_key:
            digests += self._access_payloads(batch, state, digests ^ old_digests[state.key_indexes], order[ends - 1])
        return digests

    def _access_payloads(self, batch: Batch, state: BatchState, digest_changes: Hashes, last_records: Array) -> Array:
        """Create and rewrite payloads, and return the byte that each record reads after its own rewrite."""
        if state.is_new.any():
            created = self.logic.generate_payloads(state.keys[state.is_new], is_preloaded=False)
            state.update("payload", state.is_new, created)
        payloads = state["payload"]
        positions = self.logic.get_read_positions(batch["id"])
        if not self._table.state_update_bytes and self._table.state_bytes_per_key > MAX_JOINED_PAYLOAD_BYTES:
            record_payloads = map(payloads.__getitem__, state.key_indexes.tolist())
            return np.frombuffer(bytes(map(bytes.__getitem__, record_payloads, positions.tolist())), np.uint8)
        rows = np.frombuffer(bytearray().join(payloads), np.uint8).reshape(len(state), -1)
        read_bytes: Array = rows.take(state.key_indexes * rows.shape[1] + positions)
        if not self._table.state_update_bytes:
            return read_bytes
        rows[:, : self._table.state_update_bytes] ^= digest_changes[last_records, None].astype(np.uint8)
        state["payload"] = split_rows(rows)
        return read_bytes ^ self.logic.get_rewrite_masks(positions, digest_changes)
