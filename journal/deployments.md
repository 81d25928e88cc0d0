# What a deployment does to stored data

Black-box tests of a741d73 found five deployments that reported one thing and did another. No figures here: each option was
judged by which of those tests, and which variants of them, it passes.

## State and offsets had different lifetimes

The log dropped an operator's segments when a *deployment* no longer listed it, and never dropped a source's offsets. Undoing a
rollback therefore counted the sixth record as 1.

| Option | Verdict |
| --- | --- |
| Drop offsets with the source | A returning source repeats its input into a sink or state that has consumed it. |
| Restore only the returning operators from their savepoint | Right for a self-contained branch. An operator on a source that kept running would still miss input, so the refusal is needed anyway. Not built; `rollback --state` restores all. |
| Explicit resets, and a refusal on return | Kept. |

`JobDefinition.reset_versions` names the version at which each operator starts empty. It is cumulative, because a coordinator that is
down sees only the last of several records: a removal followed by an addition would otherwise keep the old state. Old readers would ignore
the field, so the log has format version 3. A rollback removes operators without a flag, since it is what one runs in an emergency. The
record remembers them, and the question is asked when they return, unless their savepoint shows that they had no data.

## A restore could be skipped

The controller checked the savepoint in a log that lacked the last submission, whose own savepoint then displaced it. Now the
controller refuses while the log is behind the record. That leaves expiry while a coordinator cannot see the record, so the coordinator
checks again, and replaces a record that it cannot apply with the logged one, as it does after a restore of the metadata store. `rollback`
waits for that outcome. `--dry-run` calls the same planning function as the real request.

## Input that appeared after the savepoint

Keeping later partitions in the restored list would let the workers detect their loss. It was rejected because a bad version may have
widened a pattern, and the restored code would then read those files. The client's check covers them instead. The API refuses unless the
caller accepts the partitions that the log shows as finished.

## A changed key

Comparing source text or bytecode calls every refactoring and Python upgrade a change. Comparing only field names misses
`lambda r: r["title"]`. The signature is the sequence of constants, attributes and operators, with closures, globals and local helpers
resolved. It can still report a change that keeps every key, hence `--keep-state`. Sampling input and comparing the keys was not built: it
needs access to the input, and all upstream code, in the client.

A `map` before `key_by("id")` can change the key too. Comparing whole upstream functions would refuse nearly every deployment, and teach
users to pass `--keep-state` always. The comparison therefore covers a slice: the expressions that are assigned to a field of the key, the
variables that they read, and the same for the fields that they read, back to the source. It follows data flow, not control flow, since
a new condition usually filters records and changes no key.

## One outcome for each rescale

A request could be archived and never written, and a restored metadata store could repeat a request that had ended. Keeping the IDs of
past rescales in each snapshot would add about 2 MB to a full shard's (calculated). Instead requests are numbered, and the coordinator clears
one that is not above the logged number without logging it. The controller no longer guesses an outcome after a timeout: it reads the log.
