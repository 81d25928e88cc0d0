# Three faults that Flink's REST API leaves no way to fix

Found by a review of the documented limits (K36). Each is a known issue with a test in `tests/known_issues/test_flink.py`.

## Crossed writes

`PUT resource-requirements` replaces every vertex's bounds, takes no version, and returns no previous value. Suppose that another
client writes between this process's last GET and the arrival of its PUT, and that Flink deploys nothing in between. Every
response to this process then equals that of a run without the other client, so it can neither prevent nor undo the loss. The
GET already comes directly before the PUT. A lock would bind only streamscale's own processes, not the operator or Flink's web UI.

## A forward edge that broke before the first attachment

On Flink 2.4, a forward pair was set to 3 and 2. The job's details and plan then had `REBALANCE` with the exchange type of any other
edge; its configuration did not mention the edge, and its rescale history was empty. A job written with `rebalance()` reads the same,
and needs the opposite answer. Equalizing every such edge would end per-operator sizing for all of them. Flink 1.20 still showed
`FORWARD` in the same trial. An edge is recognized for good once the plan shows it as `FORWARD`.

## Freshness during a rescale

Flink applies a new parallelism only by restarting the job from a checkpoint, and processes nothing until the restore ends. If that
takes longer than the target, each rescale misses it, and without a scale-up a rising load misses it without bound. The policy
already counts the measured pause as the cost of a rescale.
