# A Kafka source with `time` lagged on brokers without topic IDs

- **Found by:** an independent check, r2c 6.
- **Symptom:** Output was over 20 s late with 128 partitions and a round trip of 10 ms, and 15 s late with 32 and 50 ms.
- **Cause:** Each read waited for [a probe](kafka-fetch-probes.md) of only its own partitions, and a merge reads one partition per call.
- **Fix:** A read that needs a probe also probes every other partition with unverified messages. Both cases are now under 3 s late (one run each).
- **Test:** `test_reads_of_single_partitions_share_one_round_of_probes`.
- **Cost:** Such a read waits up to 0.75 s for the slowest leader of the worker's partitions.
