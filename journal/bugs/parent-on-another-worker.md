# A child did not wait for a parent on another worker

- **Found by:** a review of `sink-order-after-failures.md`.
- **Symptom:** With `--dead-letter` for the child, valid rows became dead letters if another worker had yet to publish their parents.
- **Cause:** A worker ordered only its own parts.
- **Fix:** Each commit names the sinks that have unpublished parts. A rejection that may depend on other tables waits for those that are declared earlier,
  so no two workers wait for each other. `status` prefers the reason of the sink that is waited for.
- **Open:** A parent that is declared later, since two sinks that reject rows on different workers look the same whichever is the parent.
- **Test:** `test_child_waits_for_a_parent_on_another_worker`, `test_status_names_the_sink_for_which_another_one_waits`
- **Cost:** Such dead letters wait for the next announcement, about a second, if an earlier sink runs on several workers or on another one.
