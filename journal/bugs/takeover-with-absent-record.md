# After a metadata rebuild, every takeover waited for etcd

Found by an independent check, s1-clients 9. A job that was in the log but was not submitted again had no record, so each takeover read
it from the metadata store first. In an outage, no job of the shard committed.

Fix: that read runs in the background. The mirror's entries for the job are withheld until it ends, because they can be older than the
record that the previous coordinator acted on.

Test: `test_takeover_does_not_wait_for_the_record_of_an_absent_job`. Cost: none.
