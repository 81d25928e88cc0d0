# Which known issues gave a wrong answer

A review of the 40 entries at 89097195, and of the manual's preconditions.

| Class | Count | Entries | Outcome |
| --- | --- | --- | --- |
| Silent wrong answer | 1 | Indirect key changes | [Refused](key-comparison.md#the-order-of-a-dictionary) |
| Inherent limit | 4 | A value that differs at each load; an isolated leader; Flink's source limits; Flink's heap | Moved to their reference pages |
| Loud failure | 4 | A batch function's cost; a class's `get` or `update`; an overfilled disk; a very slow store | Open |
| Wrong report | 4 | A mirror's false warning; overlooked new files; a misreported external limit; the simulator's lag | Open |
| Space that is not freed | 3 | The three of deletions | Open |
| Stall, lateness or cost | 24 | All others | Open |

## Preconditions

| Precondition | A violation is |
| --- | --- |
| All hosts of a file sink share its directory | [Now a stall](shared-directories.md). It was a silent loss |
| The generations of a log differ | [Now mostly a failure](file-source-contract.md#accidents-that-break-the-contract). It was a silent skip |
| Input files stay until they are committed | A failure if the job knew the file. A warning if generations may have expired, or a file came and went. Silent if it came and went during a stop |
| Kafka keeps the cursor topic and acknowledged messages | Silent. A repetition also needs a restart before a receipt is logged |
| A key's meaning does not change outside the job's code | Silent |

## Independent black-box cases

569 cases were written against release 0.4. 346 ran, three at a time on two shared cores: about three quarters at 89097195, and the others with the fixes above. 338 passed (measured).
Not run were 166 controls, 55 cases of scaling and interfaces, and two that need releases 0.1 and 0.2.

| Failed case | Account |
| --- | --- |
| A failover to a replica without rows or cursors (two cases) | The job [stalls with `--rewind lost_`](../docs/connectors/postgres.md#failovers-and-restores). Only one case printed the reason; the other has the same history |
| A deleted file through a rescale | The job [fails and names it](../docs/connectors/json-lines.md#what-writers-must-do) |
| A timer beside a silent partition; equal times in two partitions | Both [depend on timing](../docs/jobs.md#replays). No record is lost |
| Freshness during a catch-up, without `time` | It showed 32 s for 10. That is the [documented upper bound](../docs/guarantees.md#freshness) |
| A lost log tail; late records of an unrelated window | [The cases are wrong](changed-tests.md). `read` reports the loss, and the records are late by the idle timeout |

## Tests that changed

The author of the changes wrote this table, so it needs a review.

| Test, without `test_` | Change |
| --- | --- |
| `order_of_an_indirectly_reached_dictionary_matters_only_if_it_is_iterated` | Its case with `zip(r, ...)` loops over a range instead. The former program is now refused: `order_of_a_dictionary_is_compared_beside_a_loop_over_an_unknown_value` |
| `unchanged_file_keeps_a_key_from_window_state` (expected failure) | `value_that_differs_at_each_load_is_a_key_change` asserts the contract |
| `replaced_leader_answers_no_read_if_it_reaches_no_other_controller` (expected failure) | [A contract](../docs/operations.md#controller-failover). `test_successor.py` checks the client and the readiness |
| `source_keeps_the_readers_that_its_input_needs`, `source_keeps_a_parallelism_that_divides_its_partitions`, `objects_of_three_times_their_serialized_size_fit_the_heap` (expected failures) | [Contracts](../docs/flink.md#limits) |
