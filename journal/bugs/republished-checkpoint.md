# `cancel` and `submit` published the last checkpoint again

- **Found by** independent checks, history H4 and connectors 5. Files that a consumer had taken returned, a new directory got records of
  the old one, and a job stalled on published rows after a column was renamed.
- **Cause.** Publication was logged only with the next checkpoint, and only for whole epochs.
- **Fix.** Workers report each part, and every commit carries the new receipts, including the commit that replaces the attempt. The old
  workers finish publishing first, also in a restart rescale. PostgreSQL skips a part that it has before it looks at the columns.
- **Test.** `test_published_part_is_not_published_again`.
- **Cost.** One message per part, and one more PostgreSQL query. After a crash, a part can still be offered again.
