# One atomic write per part and destination

## A custom sink's calls

Each call of a built-in sink was its own write, and the engine [reconstructed from digests and call indexes](record-identity.md) which calls were
retries. A retry in another order, a replaced sink or another spelling of a table lost or repeated rows.

| Option | Outcome |
| --- | --- |
| Refuse a second call for one destination | Not built. It breaks documented programs that write in chunks |
| Buffer every call until `publish` returns | Not built. `super().publish(part); notify()` would silently notify before the write |
| Buffer the calls, but write one with the whole part at once | Chosen. Nothing can legitimately follow such a call, so the write is still the only one |

A custom sink's write advances the cursors of all key groups of the part, so it does not matter which records a retry selects.
PostgreSQL tables of the same name are compared by their server and OID, once per process.
Release 0.5 may have left a part half written. An inherited part with several calls is checked for that, and then completed call by call.

## File cursors

An ext4 directory held 60 of 300 cursors in its extended attributes, and the error was suppressed, so a wide sink wrote consumed files again.

| Option | Outcome |
| --- | --- |
| Stage the file before the checkpoint, commit its name in the manifest, and rename it; an absent staged file is a published one | Not built. It turns a repetition into a silent loss whenever the staged file is absent for another reason: a deleted hidden file, a changed or restored directory, or one that is local to each node. A failing directory would also block checkpoints, and a consumed directory could not show that it is ahead of a restored store |
| Always keep the cursors in hidden files | Not built. Every existing directory would gain an entry, and the attributes of 0.5 must be read anyway |
| Keep the two phases in the directory (pending file and marker, rename, cursor), and put a cursor that fits no attribute into a hidden subdirectory | Chosen. [An earlier attempt](bugs/consumed-output-files.md) was dropped for consumers that take hidden files, which the manual has forbidden since 0.5 |

A worker ignores cursors that an unknown term wrote before it started, since the store may have been restored. It now honours them if that
term began after its own, which is the case for a node that resumes after a takeover. This compares two coordinators' clocks: a part is omitted only
if the clock of a lost term led by the whole time until the restore, and the directory's files were restored in place without its cursors.
