# Which records a custom sink's call has

## Problem

Release 0.4 documents one rule: a part with a known identity is not written again. Numbering a custom sink's calls let it divide a part, but a call
was identified as a whole, so each change of its selection, values or order lost rows, repeated them or stalled.

## Design

A record belongs to one call for each destination. A later call that has it repeats that call, which the destination's cursor or file name recognizes,
and writes only its other records under a new index. Nothing is skipped on the strength of memory alone.

- The engine marks `part.batch.input_indexes`, so a derived batch names its records. Building a batch ends that. After `repeat`, copy indexes only show that selections are disjoint.
- A call reserves its index before it writes. After a failure it keeps it, until a call has one of its records and the destination is shown to lack it.
- The history lasts through the engine's retries, so their order and division may differ.
- After a call has raised, the same selection with other values is a retry. Any other call with other values for a published record raises `ValueError`.
  So does a built batch that may be either.

## Options

| Design | Result |
| --- | --- |
| Refuse a second call | Not built. The first has then advanced the cursor, which hides the corrected sink's whole part |
| Index a call by its first record | Not built. It survives a restart, but cursor rows grow with the part's size, and a deployment that changes a filter repeats rows |
| Store each call's selection in the destination | Not built. A cursor row has no column for it, and a file would need a second, non-atomic write |

After a restart, calls must therefore still be the same.

## Cost

A digest of each record, in place of one for each batch. A part's batches stay in memory until it is published. Each later call for a table takes one more query.
The tests are in `tests/engine/connectors/test_destination_calls.py`.
