# A `PostgresSink` subclass that omitted a part looped forever

- **Found by** an independent check, retest1 8. A regression of `sink-receipts.md`.
- **Cause.** The log got a receipt for a part without a cursor. The next part took that for a loss, and the repetition omitted it again.
- **Fix.** The publisher calls `Sink.record_publication` after `publish`. If `PostgresSink.publish` has not seen the part, it writes it without records.
- **Test.** `test_subclass_can_omit_parts_and_still_detects_a_failover`.
- **Cost.** An omitted part takes a transaction.
