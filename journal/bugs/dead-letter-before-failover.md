# A failover right after a rejection repeated its dead letter

- **Found by** an independent check, retest1 7.
- **Cause.** The publisher kept rejected indexes only for its oldest part, and cleared them when a repetition queued older parts.
- **Fix.** It keeps them by part.
- **Test.** `test_failover_between_a_rejection_and_the_rest_of_its_part_repeats_no_dead_letter`.
- **Cost.** None.
