# Review of the tests that were removed after 0.5

85 test functions of 90de64f5 no longer exist under their names. Each was compared with the new tests and the manual. Cases removed from a test that kept its name were not reviewed.

| Group | Count | Replacement or contract | Gaps |
| --- | --- | --- | --- |
| Inherent limits (ef756fed) | 30 | All were expected failures. Each limit is now in the manual: mostly [Guarantees](../docs/guarantees.md#limits), [Replays](../docs/jobs.md#replays), [Connectors](../docs/connectors.md) and [Flink](../docs/flink.md) | None. The limits are documented, not fixed |
| Idle timeouts (ef756fed) | 2 | Both have successors for the [new rule](../docs/jobs.md#windows-and-event-time) | One allowed 35 epochs instead of 5. **Restored** the 5 |
| Timers (85deec2f) | 23 | Records no longer fire timers ([changelog](../CHANGELOG.md)). `test_timer_watermarks.py` checks sessions beside stalled and lagging partitions | The fast-clock test had lost 9 cases: a first record, and a pause of 12 s. **Restored** them. They need the event clock mocked too, since it limits the watermark |
| Sink calls (0e8c12d3) | 11 | [One atomic write](../docs/connectors/custom.md#calling-built-in-sinks) per part and destination. 3 have direct successors, `test_sink_conformance.py` replaces 3, and the contract ends 4 | Empty `key_groups` were refused, and are now accepted without a test. **Added** that such records are written once |
| Record copies (4369112c) | 10 | A copy calls no constructor, keeps no identity, and refuses unpicklable attributes ([Writing a job](../docs/jobs.md), changelog). New tests assert each | None |
| Kafka (17df1ab1) | 3 | Real brokers: `kafka/test_source.py` for rollbacks and re-created topics, `test_kafka_relay.py` for rescales and a crash | None |
| Reservations (eef443b2, 1494473e) | 3 | 2 are renamed with `is_required`. An agent [never refuses a worker for its load](../docs/scheduling.md), which ends the third | None |
| Node speeds (dcf10242) | 2 | Both have successors. A group without peers has [no comparison](../docs/scheduling.md#node-speed) | None |
| Catch-up freshness (6faf2bd3) | 1 | An expected failure. `test_unread_age.py` checks the fix in the source reader, and [Guarantees](../docs/guarantees.md) keeps the limit for sources without `time` | None |
| Hidden lag (edited in a3d0a340) | | 50 s in both histories is the documented rule: the partition ends 15 s before the latest, within the idle timeout of 30 s | None. It no longer asserts equal inputs, which only the former proof of a conflict needed |
| Memory of a scan (edited in a3d0a340) | | The same bound of 200 kB, in a forked process. A scan that keeps its elements fails it with 2.1 MB | None |

## A last review

167 test functions of 90de64f5 no longer existed at 89097195. This page covers 85, and [the contracts](removed-tests-contracts.md) and [the promise check](promise-check-features.md) name all others but one.
A reviewer who wrote none of the changes checked that one, and the two that were in doubt.

| Removed | Finding |
| --- | --- |
| `rise_in_cost_adds_little_lateness_to_the_baseline` | An expected failure for seed 6. `test_random_incidents.py` now asserts the same limit for every seed, against the same baseline. Stricter |
| `reclaimed_subtasks_return_only_once_the_cluster_has_capacity_for_them` | The old test left 3 of 8 slots idle beside a backlog, which [the manual](../docs/scheduling.md) no longer promises. Its successor has the same setup and end, and asserts exact sizes and also the number of rescales. The oscillation that the old rule prevented is bounded by `backlog_gets_the_free_slots_back_less_and_less_often_while_another_job_grows`. As strict |
| `first_read_of_a_tiny_share_starts_soon` | Its successor allowed 3.5 s, and only under a rising limit. **Restored**, with 2.1 s at any share: the pause before a first read is random, and at most 2 s again. Under a limit that stays very low, each worker therefore makes one read beyond it |
