# A changed data frame keeps the state of its old keys (open)

- **Found by:** a review.
- **Symptom:** `submit` accepts an edited pandas or PyArrow lookup table from which the key comes.
- **Cause:** A library's object is only named.
- **Tried:** The labels and values of such tables were compared, like those of a dictionary. An independent check, r4a 6 and 7, showed what that broke, and it is undone.
  A column with the load time refused the unchanged file, as did an edit of an unused column. With two datetime columns of 300,000 rows, `submit` took 19 s instead of 2 s.
  The digests that an earlier 0.5 build stored no longer matched.
- **No fix for external lookups:** In one history a service maps `a` to 1 before and after a submission; in another it maps `a` to 2 afterwards,
  and `b` to 1. Code and stored state are equal at the submission, but only the first must keep the state. Later, an intended reassignment gives the same keys as an unintended one.
  Other objects of a library, such as a client, hold values that differ at each load, so their content would refuse unchanged jobs.
- **Test:** `test_key_that_changes_in_a_library_object_is_detected` and `test_key_that_changes_in_an_external_lookup_is_detected` are expected failures.
  `test_unused_column_of_a_data_frame_is_no_key_change` shows the regression.
