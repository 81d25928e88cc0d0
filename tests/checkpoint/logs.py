"""Builds manifest logs for tests."""

import xxhash

from streamscale.checkpoint.layout import EntryKey
from streamscale.checkpoint.manifest import Checkpoint, DefinitionChange, EpochCut, JobCommit, JobDefinition
from streamscale.checkpoint.references import OutputInfo, OutputRef

SHARD = "shard"


def build_commit(job, epoch, attempt=1):
    """The commit's time_s equals epoch."""
    data = f"{job}-{epoch}".encode()
    output = OutputRef(OutputInfo("sink", epoch, 0, 1, xxhash.xxh3_64_intdigest(data)), data)
    cuts = [EpochCut(epoch, epoch, {"events": {0: epoch}})]
    partitions = {"events": ["first"]} if epoch == 1 else {}
    return JobCommit(job, attempt, float(epoch), Checkpoint(epoch, 1, 0.0, cuts, partitions, [output]))


def commit_entry(log, commits=(), definitions=()):
    log.commit_entry(log.create_entry(list(commits), definitions))
    log.write_folds()


def commit_epochs(log, epochs, attempt=1):
    for epoch in epochs:
        commit_entry(log, [build_commit("a", epoch, attempt), build_commit("b", epoch, attempt)])


def commit_definition(log, job, **fields):
    commit_entry(log, definitions=[DefinitionChange(0, 0.0, JobDefinition(job, **fields))])


def iterate_epochs(reader):
    checkpoints = (commit.checkpoint for commit in reader.read_commits() if commit.checkpoint)
    return (output.info.epoch for checkpoint in checkpoints for output in checkpoint.outputs)


def read_epochs(reader):
    return list(iterate_epochs(reader))


def get_entry_path(objects, term_number, sequence):
    return objects.get_entry_path(EntryKey(term_number, sequence))


def flip_bit(store, path):
    content = bytearray(store.get(path))
    content[20] ^= 1
    store.put(path, content)


def delete_object(store, path):
    store.get(path)
    store.delete(path)
