# `--drop-state` was ignored

- **Found by:** an independent check, operations 5.
- **Symptom:** With a key change that was not detected, `submit --drop-state count` succeeded and kept the state.
- **Cause:** The option only accepted losses that the comparison had found.
- **Fix:** It now resets any source or stateful operator, also after `rollback --state`. A path that would drop nothing is
  refused. Repeating the running version's own submission still has no second effect, and says so.
- **Test:** `test_drop_state_is_obeyed_or_refused_although_the_code_could_keep_the_state`.
- **Cost:** A script that passes a leftover `--drop-state` now drops that state with each new version, or is refused.
