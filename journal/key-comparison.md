# Changed keys inherited state

- **Found by:** an independent check, operations 5 and 13; a review (K11).
- **Symptom:** `submit` accepted another slice, an f-string, `and` for `or`, a unary minus, a changed condition, and a change to
  one input of a union. It accepted any key from a client of 0.2. Counts started again or merged.
- **Cause:** A signature listed the kinds of bytecode that were known to matter, the inputs were compared as one set, and an
  absent signature counted as unchanged.
- **Fix:** The comparison is reversed. A description covers a function's whole syntax tree, except what is known not to affect the
  key's fields (`function_slices.py`), and each input is compared. A graph without descriptions counts as changed unless the
  program is the same; `submit` and `rollback` supply them by running the stored code. Changes in the input, in a library or in an
  external lookup remain undetectable.
- **Test:** `tests.submission.test_key_edits.py`, `tests/cli/test_earlier_clients.py`.
- **Cost:** More harmless edits need `--keep-state`, which the refusal now names first. A client of 0.4 or earlier needs it for
  every change of a stateful job.

## The order of a dictionary

The description above follows a dictionary to its loop through lookups and assignments. It missed one that was returned, merged, stored or passed between operators:
20 expected failures, in each of which `submit` kept state under other keys.

| Option | Outcome |
| --- | --- |
| Follow more syntax | [Built and undone](bugs/indirect-mapping-order.md). Each form that is not followed is a silent miss |
| Compare only a field name and a declared `key_version` | Not built. It turns every detected change into a precondition |
| Always compare the order | Sound, but a sorted lookup table would be refused, and the stored digests of 0.5 would change |
| A second description with the order of every dictionary that is not only looked up, if any analyzed function can iterate over an unknown value | Chosen. An unknown form now causes a refusal instead of a miss |

The first description is unchanged: it equals that of 0.5 in all 167 test programs (measured). A graph of 0.5 lacks the second, so the client runs the stored code for it.
The earlier attempt failed because a dictionary that is built from a set had another order at each load. `submit`, `apply` and `rollback` now restart with the workers' hash seed.
The cost is one more refusal among the test programs: a reordered table beside a loop over the record itself.

A method in a filter's condition counted as pure. It now counts as a modification if a class of the job has a method of that name that modifies the key's fields.
