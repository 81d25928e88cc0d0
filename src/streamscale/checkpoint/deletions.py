"""Second copies of the deletions in a shard's log. A deletion frees data at once, so a repair must not discard it."""

from contextlib import suppress

from streamscale.checkpoint.layout import EntryKey, ShardObjects
from streamscale.checkpoint.manifest import FORMAT_VERSION, DefinitionChange, LogPosition, Manifest
from streamscale.checkpoint.versioning import StoredFormatError, decode_versioned, encode_versioned
from streamscale.versions import LOG_FORMAT


def write_deletions(objects: ShardObjects, entry: Manifest) -> None:
    """Copy the deletions of entry, if it has any. Call this before entry is stored."""
    if changes := [change for change in entry.definitions if change.definition.is_deleted]:
        path = objects.get_entry_path(EntryKey(entry.term.number, entry.sequence), "deletions")
        copy = Manifest(entry.sequence, [], changes, entry.term)
        objects.store.put(path, encode_versioned(copy, LOG_FORMAT.get_written_version()))


def find_deletions(
    objects: ShardObjects, intact_entries: list[Manifest], position: LogPosition
) -> list[DefinitionChange]:
    """Return each job's last deletion after position, from intact_entries and the intact copies."""
    entries = list(intact_entries)
    for key in objects.list_entries(position, "deletions"):
        data = objects.store.get(objects.get_entry_path(key, "deletions"))
        with suppress(StoredFormatError):
            entries.append(decode_versioned(data, Manifest, FORMAT_VERSION))
    deletions = {
        change.definition.job: change
        for entry in sorted(entries, key=lambda entry: (entry.term.number, entry.sequence))
        if entry.sequence > position.sequence and entry.term.number >= position.term_number
        for change in entry.definitions
        if change.definition.is_deleted
    }
    return list(deletions.values())
