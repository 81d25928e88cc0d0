# A custom sink's own retry duplicated rows

- **Found by:** an independent check, r2f 1. A regression of `divided-part.md`.
- **Symptom:** A sink added a load time, published, and repeated both after a later step had failed: 107 rows for 100.
- **Cause:** A call with other content got a new index.
- **Fix:** A call is identified by its keys and its indexes in the part. If only values differ, a retry and new records are indistinguishable, so the call is refused.
  The engine's retry then completes a part that was only repeated. A sink with new records stalls until its batches have other keys, and loses nothing.
- **Test:** `test_own_retry_with_other_values_writes_each_record_once` and `test_calls_that_differ_only_in_values_stall_until_their_keys_differ`.
- **Cost:** One engine retry after such a retry. Newly built chunks with equal keys stall the sink.
