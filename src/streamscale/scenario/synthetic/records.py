"""What synthetic operators compute, as functions of arrays. The engine's job and the checker both call them.

A record has a key, an event time, an ID that identifies its derivation, and a value. A key's state has a
record count, a digest that depends on the order of its records, and a payload.
"""

import numpy as np
from numpy.typing import NDArray

from streamscale.graph.key_groups import Hashes, mix_integers
from streamscale.scenario.events import select_events
from streamscale.scenario.keys import HOT_KEY, Integers, rekey
from streamscale.scenario.model import ScenarioJob
from streamscale.scenario.seeds import convert_to_uniform, derive_seed
from streamscale.scenario.traffic import AppendLog, SourceTraffic

Bytes = NDArray[np.uint8]

# The key, the event time, the ID and the value.
RECORD_HEADER_BYTES = 32
OFFSET_BITS = 45
# Payloads are generated in pieces that stay in the CPU cache.
PAYLOAD_CHUNK_WORDS = 32768


def get_padding_word_count(job: ScenarioJob) -> int:
    """Return the 8-byte words that extend a record to event_bytes. Merged streams need one size for the whole job."""
    return max(0, -((RECORD_HEADER_BYTES - max(source.event_bytes for source in job.table.sources)) // 8))


def generate_events(
    traffic: SourceTraffic, log: AppendLog, partitions: Integers, starts: Integers, counts: Integers
) -> tuple[Integers, Integers, Integers, Hashes]:
    """Return (offsets, keys, times in ms, IDs) of counts[i] events from offset starts[i] of each partitions[i]."""
    offsets = np.repeat(starts - (np.cumsum(counts) - counts), counts)
    offsets += np.arange(len(offsets))
    partitions = np.repeat(partitions, counts)
    ids = mix_integers(((partitions << OFFSET_BITS) | offsets) ^ traffic.seed)
    times_s = np.minimum(log.get_append_times(partitions, offsets), log.duration_s)
    keys = traffic.keys.sample_keys(partitions, convert_to_uniform(ids))
    if traffic.get_events("set_hot_key"):
        candidates = np.flatnonzero(partitions == 0)
        hot_shares = traffic.get_hot_key_shares(times_s[candidates])
        partition_shares = hot_shares + (1 - hot_shares) * traffic.keys.partition_shares[0]
        keys[candidates[convert_to_uniform(mix_integers(ids[candidates])) * partition_shares < hot_shares]] = HOT_KEY
    return offsets, keys, (times_s * 1000).astype(np.int64), ids


def compute_digest_terms(values: Hashes, positions: Integers) -> Hashes:
    """Return what each record adds to its key's digest; positions counts the key's earlier records."""
    return mix_integers(values + positions.view(np.uint64))


class OperatorLogic:
    def __init__(self, job: ScenarioJob, name: str) -> None:
        self.table = job.operators[name]
        self._job = job
        self.id_seed = np.uint64(derive_seed(job.seed, name, "id"))
        self._is_one_to_one = self.table.selectivity == 1 and not select_events(job.events, "set_selectivity", name)
        # A preloaded payload differs from the one that a record creates, so a lost one cannot be generated again.
        self._payload_seeds = [derive_seed(job.seed, name, label) for label in ("created", "preloaded")]

    def get_keys(self, keys: Integers, ids: Hashes) -> Integers:
        """Return the keys by which the operator partitions its input."""
        if self.table.key_count is None:
            return keys
        return rekey(keys, ids, self.table.name, self._job.get_input_key_count(self.table.name), self.table.key_count)

    def select_outputs(self, ids: Hashes, times_ms: Integers) -> tuple[Integers | None, Hashes]:
        """Return each output record's input index (None if they correspond one to one) and ID."""
        ids = mix_integers(ids ^ self.id_seed)
        if self._is_one_to_one:
            return None, ids
        selectivities = self._job.get_selectivities(self.table.name, times_ms / 1000)
        counts = (selectivities + convert_to_uniform(ids)).astype(np.int64)
        indexes = np.repeat(np.arange(len(ids)), counts)
        copy_numbers = np.arange(len(indexes)) - (np.cumsum(counts) - counts)[indexes]
        return indexes, ids[indexes] + copy_numbers.view(np.uint64)

    def get_window_result_ids(self, keys: Integers, ends_ms: Integers) -> Hashes:
        return mix_integers(mix_integers(keys) + ends_ms.view(np.uint64) + self.id_seed)

    def get_read_positions(self, ids: Hashes) -> Integers:
        """Return the index of the payload byte that each record reads."""
        return (((ids & np.uint64(0xFFFFFFFF)) * np.uint64(self.table.state_bytes_per_key)) >> np.uint64(32)).view(
            np.int64
        )

    def generate_payloads(self, keys: Integers, is_preloaded: bool) -> list[bytes]:
        size = self.table.state_bytes_per_key
        word_indexes = np.arange(-(-size // 8), dtype=np.uint64)
        origins = mix_integers(keys ^ self._payload_seeds[is_preloaded])
        chunk_length = max(1, PAYLOAD_CHUNK_WORDS // len(word_indexes))
        payloads = []
        for start in range(0, len(keys), chunk_length):
            words = mix_integers(origins[start : start + chunk_length, None] + word_indexes)
            payloads += split_rows(words.astype("<u8", copy=False).view(np.uint8)[:, :size])
        return payloads

    def compute_payload_bytes(self, keys: Integers, positions: Integers, is_preloaded: bool) -> Bytes:
        """Return byte positions[i] of the payload that generate_payloads gives keys[i]."""
        unsigned = positions.view(np.uint64)
        words = mix_integers(mix_integers(keys ^ self._payload_seeds[is_preloaded]) + (unsigned >> np.uint64(3)))
        return (words >> ((unsigned & np.uint64(7)) << np.uint64(3))).astype(np.uint8)

    def get_rewrite_masks(self, positions: Integers, digests: Hashes) -> Bytes:
        """A rewritten payload byte is its initial value XOR the low byte of the key's digest. Return that mask."""
        return np.asarray(digests.astype(np.uint8) * (positions < self.table.state_update_bytes))


def split_rows(rows: Bytes) -> list[bytes]:
    return list(np.ascontiguousarray(rows).view(f"V{rows.shape[1]}").ravel().tolist())
