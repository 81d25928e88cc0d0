# A job that was newer than a restored backup published everything twice

- **Found by** an independent check (second operations report, 3). The job was submitted again, as the manual says, and ran without a stall.
- **Cause.** It got a new random ID, and sinks look only for the output of their job's ID.
- **Fix.** The ID is derived from the cluster ID, the name and the ID of a deleted predecessor. The sink is then ahead, and asks for `--rewind`.
- **Test.** `test_job_that_a_restored_store_lacks_gets_its_previous_id`.
- **Cost.** None. A job that release 0.4 created has a random ID, so its output is still not recognized.

That remainder has no exact fix. The random ID was only in the lost stores, and the destination has the ID and the names, but not the cluster's ID.
Its output therefore looks like that of a job of the same name in another cluster, beside which the sink must publish, and which it must not withdraw.
Stalling on every such ID would stop those jobs, and would still leave the deletion to the user.
