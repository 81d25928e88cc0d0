# The leader kept a job whose removal its watch had missed

- **Found by:** a review of a test that failed now and then.
- **Symptom:** A job whose record was removed right after its creation stayed in the job list.
- **Cause:** The leader learns a record from its own write too, but learned a removal only from the watch. SQLite's watch polls, and reports nothing for a key that came and went in between.
- **Fix:** Every job that the mirror lacks is looked up in the store.
- **Test:** `test_removed_record_that_the_watch_never_saw_is_found`.
- **Cost:** One more read for a job that was submitted a moment ago.
