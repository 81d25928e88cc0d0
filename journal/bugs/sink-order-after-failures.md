# A stalled sink lost its position among the sinks

- **Found by:** an independent check, r3f 1 and 5.
- **Symptom:** Valid child rows became dead letters while the parent's sink committed one. A database restart swapped two sinks permanently.
- **Cause:** [Any stall](foreign-key-between-sinks.md) moved a sink behind the others, and let them reject records.
- **Fix:** Each round of retries follows the declared order. A sink moves behind another only if that one's output made its rejected records valid.
  It commits dead letters only when the earlier sinks have published the epoch, and the later ones have published it or failed.
  If both reject records and no dependency has shown yet, the declared order decides, which is wrong for a child that is declared first (open).
- **Test:** `test_child_waits_while_its_parent_commits_dead_letters`, `test_outage_does_not_change_the_order_of_sinks`
- **Cost:** A part with dead letters may be tried once more. All failing sinks are retried before each delay.
