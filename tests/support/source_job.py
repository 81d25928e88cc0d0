"""Runs the source operators of several workers in one process, and stores what a coordinator would commit."""

from unittest import mock

import numpy as np

from streamscale.engine.sources import operator as source
from streamscale.engine.sources.cut import combine_proposals
from streamscale.protocol.worker import IdleRule
from streamscale.records.ordering import concatenate_ordered
from tests.support.waiting import wait_until

KEY_GROUPS = np.arange(6)


class SourceJob:
    """Every epoch is a committed checkpoint, and discovers partitions."""

    def __init__(self, create_source, names=(), offsets=(), worker_count=1):
        self.names, self.offsets, self.states = list(names), dict(offsets), {}
        self.dead_letters, self.batches = [], []
        self.idle_rule, self.discovery_interval_s = IdleRule(), 0
        self.after_discovery = lambda: None
        self._create_source, self._worker_count, self.epoch = create_source, worker_count, 0
        self.restart()

    def restart(self, create_source=None):
        self._create_source = create_source or self._create_source
        self._owners, self._discovered = KEY_GROUPS % self._worker_count, []
        sources = [self._create_source() for _ in range(self._worker_count)]
        self._merges = sources[0].merges_by_event_time
        self.readers = [
            source.SourceReader(sources[index], 0, self.names, self.offsets, self._owners == index, self.states)
            for index in range(self._worker_count)
        ]

    def rescale(self):
        """Hand each worker's key groups over to the next one."""
        chunks = [reader.export_handover(self._owners == index) for index, reader in enumerate(self.readers)]
        self._owners = (self._owners + 1) % self._worker_count
        for index, reader in enumerate(self.readers):
            reader.accept_handover(chunks[index - 1])

    def run_epoch(self, record_limit=1000, admits_partitions=True):
        """Return the epoch's records in the order in which a keyed operator receives them."""
        self.epoch += 1
        added = list(dict.fromkeys(self._discovered)) if admits_partitions else []
        self.names += added
        self._discovered = [] if admits_partitions else self._discovered
        parts, proposals = [], []
        for index, reader in enumerate(self.readers):
            if added:
                reader.add_partitions(added, self._owners == index, self.epoch)
            reader.start_epoch(self.epoch, record_limit, self.idle_rule)
            self._discover_partitions(index)
            proposals += [reader.propose_cut()] if self._merges else []
        combined = self._confirm_cut(combine_proposals(proposals)) if proposals else None
        for reader in self.readers:
            cut = reader.cut_epoch(combined)
            self.offsets |= cut.offsets
            self.states |= reader.take_states()
            self.dead_letters += cut.dead_letters
            parts.append(cut.records)
        if not (records := concatenate_ordered(parts)):
            return []
        records = records.sort_records()
        self.batches.append(records.batch)
        return self.batches[-1].to_records()

    def _discover_partitions(self, index):
        with mock.patch.object(source, "DISCOVERY_INTERVAL_S", self.discovery_interval_s):
            self._discovered += self.readers[index].discover_partitions(self._owners[0] == index)
        self.after_discovery()

    def _confirm_cut(self, combined):
        horizons = []
        for index, reader in enumerate(self.readers):
            reader.record_proposals(combined)
            if combined.needs_confirmation:
                self._discover_partitions(index)
                horizons.append(reader.get_discovery_horizon())
        return combined.apply_confirmations(horizons)

    def read_records(self, record_limit=1000):
        """Run epochs until everything readable is read."""
        records = self.run_epoch(record_limit)

        def run_next_epoch():
            records.extend(self.run_epoch(record_limit))
            partitions = [partition for reader in self.readers for partition in reader.partitions]
            return not (self._discovered or any(partition.get_unread_offsets() for partition in partitions))

        wait_until(run_next_epoch, interval_s=0)
        return records

    def has_ended(self):
        return all(reader.report_time().end_ms is not None for reader in self.readers)

    def get_unread_since_s(self):
        times_s = [reader.get_unread_since_s() for reader in self.readers]
        return min([time_s for time_s in times_s if time_s is not None], default=None)

    def get_watermark_ms(self):
        """Return the lowest watermark of the partitions that are not idle."""
        times_ms = [reader.report_time().active_ms for reader in self.readers]
        return min([time_ms for time_ms in times_ms if time_ms is not None], default=None)
