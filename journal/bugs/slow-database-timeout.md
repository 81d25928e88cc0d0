# A timeout of `test_slow_database_does_not_scale_down_the_stages_above_it` (not reproduced)

- **Found by** one run on a busy machine, after the two earlier causes were fixed ([first](first-scale-up-without-a-reference.md), [second](external-limit-during-rescale.md)). Its output was not kept.
- **Attempt.** 21 runs, three at a time on two cores, most of them also beside six busy loops. All passed. So did 3 later runs beside two other clusters, in 42 to 79 s.
- **Measured** in nine of them: the limit was first reported after 24 to 51 s, of the test's 120 s. It needs a finished scale-up of the sink, and a second decision after it.
  Behind the slow sink each rescale took 5 to 15 s, and in four runs one or two that changed only other operators came first. A machine on which rescales take three times as long would exceed the timeout.
- **Open.** One run reached `cluster_capacity` for 4 s before the limit was found. If a scale-up fills the cluster without a reference, as the first note describes, the wait never ends. The timeout is unchanged.
