# A changed data frame kept the state of its old keys

- **Found by:** a review.
- **Symptom:** `submit` accepted an edited pandas or PyArrow lookup table from which the key comes.
- **Cause:** A library's object was only named.
- **Fix:** Their labels and values are compared, like those of a dictionary.
- **Open:** No comparison can cover the input or an external lookup. In one history a service maps `a` to 1 before and after a submission; in another it maps `a` to 2 afterwards,
  and `b` to 1. Code and stored state are equal at the submission, but only the first must keep the state. Later, an intended reassignment gives the same keys as an unintended one.
  Other objects of a library, such as a client, hold values that differ at each load, so their content would refuse unchanged jobs.
- **Test:** `test_key_that_changes_in_a_library_object_is_detected`, `test_library_table_is_compared_only_if_the_key_uses_it`. An expected failure shows the external lookup.
- **Cost:** About 3 s for each load of a frame with a million rows and two columns. Any edit of the table needs `--keep-state`, as does the first submission after an earlier 0.5 build.
