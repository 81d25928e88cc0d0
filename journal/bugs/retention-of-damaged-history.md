# Retention expired a damaged history object at once

- **Found by:** two independent checks, s1-clients 2 and s1-operations 2.
- **Symptom:** With a retention of 7 days, `read` silently lacked output that was a minute old, also after the object had been copied back.
- **Cause:** An unreadable object counted as one without commits, whose end time is minus infinity.
- **Fix:** Its commits are bounded by the first commit time of a later object, and by the job's current epoch. It expires when those have, so a loss does not stop retention for good.
- **Test:** `test_damaged_history_object_expires_only_with_its_successor`.
- **Cost:** One more read per damaged object. A mark that 0.4 already stored stays.
