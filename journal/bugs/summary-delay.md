# `status` ignored the delay of a summary, and was late after a catch-up

Found by the promise check (K8 and K9). 558f8ad had both fixes, and 095fb75 reverted them together with an unrelated change.

- K8: a summary that a pause or a partition delayed counted as new. Its age now counts from its sending. The shortest recent transit time
  is taken for the offset of the clocks, so a delay that is constant for 30 s is not seen.
- K9: a job that had caught up was reported over its target for up to 1 s more. It now sends its summary at once. During a catch-up,
  input of unknown arrival time still counts from the earliest possible one, as an upper bound must.

Tests: `test_freshness_includes_the_delay_of_a_summary_but_not_the_offset_of_its_clock` and
`test_summary_is_outdated_once_a_lagging_job_is_within_its_target`. Cost: after a takeover by a coordinator whose clock is behind,
`status` adds the difference for up to 30 s.
