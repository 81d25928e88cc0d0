# Two sources with one connector object lost records

- **Found by:** an independent check, t3a 4.
- **Symptom:** After a rotation, the second source had 18 of 30 records, and the job was healthy.
- **Cause:** A connector holds the open files and known partitions of one source.
- **Fix:** `Job.source` refuses a connector that another source has. A copy would not be safe: a connector's callbacks can refer to the original.
- **Test:** `test_two_sources_cannot_share_a_connector`
- **Cost:** A job that shares a stateless custom connector needs an edit too.
