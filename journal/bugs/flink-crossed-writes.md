# Two clients of a Flink job can cross writes (open)

Found by a review of the documented limits (K36). Flink's REST API leaves no way to fix it.

`PUT resource-requirements` replaces every vertex's bounds, takes no version, and returns no previous value. Suppose that another
client writes between this process's last GET and the arrival of its PUT, and that Flink deploys nothing in between. Every
response to this process then equals that of a run without the other client, so it can neither prevent nor undo the loss. The
GET already comes directly before the PUT. A lock would bind only streamscale's own processes, not the operator or Flink's web UI.

Test: `test_delayed_write_does_not_replace_a_later_one` in `tests/known_issues/test_flink.py` is expected to fail.
