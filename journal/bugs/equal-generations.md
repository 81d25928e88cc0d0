# A generation that equals an earlier one is skipped

- **Found by:** a review.
- **Symptom:** A log whose generations have the same bytes, such as heartbeats without times, silently lost those that the job first saw under
  a rotated name. A random test showed it for plain files too, once an equal predecessor had expired.
- **Cause:** Any file with the size and the checksums of a finished one counted as its copy or its archive. A finished file that was deleted during a stop
  also continued in a new file that reused its inode.
- **Tried:** A rotation keeps one file per generation. So an entry is a later generation if an equal file of the job is still listed under another name of
  that format, with the time that the job recorded, and is older. Proofs stored the time of the archive, and the generation number of the inode.
  If no equal predecessor is listed, the directory is exactly what a copy without times or a second compression gives, and those must continue. That case stays open,
  as does an equal file from before the job, of which only a checksum is stored.
  The rule [repeated ordinary generations](second-copy-of-an-archive.md), and was undone. The bug is open.
- **Test:** `test_compressed_generation_that_equals_its_predecessor_is_read`, an expected failure.
- **Why no fix exists:** Let `app.jsonl.1.gz` have been read, and the job be stopped. In one history the writer repeats its bytes and the log is rotated. In another, a mirror without times
  has written `app.jsonl.2.gz`, rewritten `app.jsonl.1.gz`, and replaced the empty `app.jsonl`. Both leave two equal archives with new inodes or names. The first must be read, and the second must not.
  The same pair, without compression, is why a mirror's generation under two names is read twice after 5 s.
