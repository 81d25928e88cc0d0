"""Finds the internal operations that a run exercised. No check depends on them."""

import re

PREFETCH_MESSAGE = re.compile(r"prefetch round (\d+) loads from ([a-z ]+)")


def list_logged_operations(coordinators):
    """Yield the kind of each prefetch round and abandoned epoch in the coordinators' logs."""
    for process in coordinators:
        log = process.log_path.read_text()
        yield from ["abandoned epochs"] * log.count("retrying with smaller epochs")
        for number, source in PREFETCH_MESSAGE.findall(log):
            yield f"prefetch rounds from {source}: {'first' if number == '1' else 'later'}"


def list_compactions(commits):
    """Yield the kind of each segment that covers more than the changes since its job's previous checkpoint.

    Only a log's last 100 to 200 entries list their segments.
    """
    previous_epochs = {}
    for commit in commits:
        if checkpoint := commit.checkpoint:
            for segment in checkpoint.segments:
                if segment.info.since_epoch < previous_epochs.get(commit.job, 0):
                    yield f"last compacted segments: {'merged delta' if segment.info.since_epoch else 'base'}"
            previous_epochs[commit.job] = checkpoint.epoch
