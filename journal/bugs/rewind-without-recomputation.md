# A rewind withdrew output that was never computed again

- **Found by** an independent check (third operations report, 1). The sink was added after the backup, and the restored version read its input.
  Or the job was created after the backup, and its input had rotated before it was submitted again. A changed destination and Kafka's `start="latest"` have the same effect.
- **Cause.** The publisher assumed that the destination gets all input after the restored checkpoint.
- **Fix.** The log keeps, by sink, the last epoch that earlier versions committed without it or published themselves. A term's ID includes its start time,
  which locates the restored checkpoint also after further takeovers. If that checkpoint precedes the epoch, or a source of a job that was submitted again
  omits earlier input, `--rewind TERM` withdraws nothing. `status` prints `--rewind keep_TERM`, and `withdraw_TERM` as the alternative.
- **Test.** `tests/engine/connectors/test_rewind_plan.py`.
- **Cost.** An integer per sink in snapshots. Two terms of one second differ in 23 random bits, not 48. For a term that an earlier release began, the restore is assumed to be no earlier than the upgrade.

Kept output is repeated as far as the job does compute it again. An exact rewind needs the source offsets of each published record, which were only in the lost commits.
Matching by content fails even for deterministic output. Let the input be two equal records. The restored version has read the first without the sink, and the new one emits the second.
The destination has one record from a lost commit. If the lost version had read only the first record, the destination must end with two. If its sink was added between them, and it had read the second,
one is right. Input, code, store and destination are equal in both histories. Deleted input, and changed code that emits less, are not detected.
