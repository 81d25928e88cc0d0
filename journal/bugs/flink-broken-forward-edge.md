# A Flink forward edge that broke before the first attachment is not repaired (open)

Found by a review of the documented limits (K36). Flink's REST API leaves no way to fix it.

On Flink 2.4, a forward pair was set to 3 and 2. The job's details and plan then had `REBALANCE` with the exchange type of any other
edge; its configuration did not mention the edge, and its rescale history was empty. A job written with `rebalance()` reads the same,
and needs the opposite answer. Equalizing every such edge would end per-operator sizing for all of them. Flink 1.20 still showed
`FORWARD` in the same trial. An edge is recognized for good once the plan shows it as `FORWARD`.

Test: `test_forward_edge_that_broke_before_the_first_attachment_is_repaired` in `tests/known_issues/test_flink.py` is expected to fail.
