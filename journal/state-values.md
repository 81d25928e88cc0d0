# Values that read back as written, and state schemas

## Problem

MessagePack through msgspec turns a tuple or set into a list and a `Decimal` into a string, and its typed decoder turns
an `int` into a `float` and skips unknown fields. State was encoded only at the end of a batch, so results depended on
batch boundaries: a deduplication emitted 6 records instead of 1. A renamed field reset a balance of 1,000.

## Between operators

Nanoseconds per record of 8 JSON fields, measured once on a busy 8-core machine:

| Codec | Encode | Decode | Exact |
| --- | --- | --- | --- |
| msgspec MessagePack (before) | 440 | 2,090 | No, and it has no hook for tuples or `Decimal` |
| The same, decoded and compared by the sender | 3,260 | 2,090 | No: `1 == 1.0` |
| `marshal` | 710 | 1,770 | No classes; keeps shared references |
| `pickle` | 5,760 | 2,460 | Shared references survive only within one receiver's part, which depends on parallelism |
| `pickle` without its memo (chosen) | 870 | 2,980 | Yes |

Peers are authenticated and already run the job's code. Stored data is different: `read` has no job code and must not
execute what a bucket holds. Output therefore uses MessagePack extension types. A level-by-level type check in C loops
keeps plain records on msgspec's fast path.

## State

Refusing everything that msgspec changes would break `total: float = 0`. Always tagging would decode every dataclass in
Python. So a value keeps the old typed encoding if decoding reproduces it, which also leaves stored values valid, and is
tagged otherwise. Tagged values name no class: the declared type at each position rebuilds it, so a class can be renamed.

## Mixed columns

`float64` for `[12, 12.5]` changes 12 and 2^53 + 1, and a plain object array breaks `np.bincount` in jobs that work today.
The column is an object array that retries a NumPy function with floats.

## Schemas

The comparison at `submit` cannot see values that a record without a schema describes, so each read also checks that the
decoded value encodes to the stored bytes, and walks it only if not. Dropping a field eagerly would rewrite all state
during a deployment. Dropping lazily would bring old values back when a name is reused. Each value therefore carries
the length of the job's append-only list of dropped paths, once that list concerns its operator.

Not built: dropping one column of a batch operator, which changes the row layout.
