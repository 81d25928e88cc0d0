# Review of the loosened tests K48 to K55

A reviewer who wrote none of the changes ran each original load and limit. "Open" means that the original fails: it is an expected
failure in `tests/known_issues/test_policy_limits.py` or `test_reservations.py`, and the looser test stays. No fix was attempted.

| Bug | Test | Result of the original | Verdict |
| --- | --- | --- | --- |
| K48 | Survivors catch up, cut by 2% | 3.9 s of lag (limit 5) | **Restored** |
| K48 | The same, cut by 3% before that | 5.8 s, and two nodes requested instead of one | **Open.** The cut followed the model's measured saturation of 0.95, but the scheduler still chooses a placement that saturates |
| K49 | `largest-job-auto` | Not run | Permitted, and stays |
| K50 | Each incident spends budget | Two incidents are 26.4 s late; the factor of 20 requires over 28.8 s | **The old test was wrong:** it bounded lateness from below, so a faster drain failed it. The backlog of 300,000 and the second incident are restored, and the count must be within 10% of the observed lateness |
| K51 | Pending scale-up, rise of 10% | Passes at 0.75 | **Restored.** At 0.9, that rise exceeds saturation and must be followed, so 3% is right for the added case |
| K51 | The other cases at 0.75 | Pass | They were never loosened. The default's cases were added beside them |
| K51 | 30 rescales a day, at the default | 34 and 65 (21 and 26 at 0.75) | **Open.** The limit of 60 is now 40 |
| K51 | Ramp of 600 s, at the default | 19 s of lag (limit 1) | **Open**, and the worst here: that is well over the freshness target |
| K51 | Waiting for a core, at the default | 3.6 s (limit 2) | **Open** |
| K52 | Growth from 83 to 86 | 92, which is 83 × 1.1 rounded up | **The old test was wrong:** at a fixed 86 the lag grows by 7 s in 200 s, and 90 is the least that keeps up. It now also requires the backlog to drain, with under 2 s of lag |
| K53 | Overload outlasts its transfer | Delays of 7, 38 and 106 s | **The old limit was arbitrary:** 30 s only separated two delays of a worker that is 81% busy, below saturation. 60 s loosened one side and tightened the other. The upper limit is now 45 s |
| K53 | Saturated worker's transfer | 48 s at 0.9, and 120 s when saturated (limit 60) | **Restored** at 0.9, and **open** when saturated. The limit of 200 s is now 120 s. Equality of the two was wrong, since 0.9 leaves idle time |
| K53 | Random placements stay within 1.0 | Fails for all 10 seeds, as with a load of 1.005 | **Open.** The scheduler treats loads within 1% as equal |
| K54 | Promise check at 1,000 events/s | One run of seed 0 on 8 shared cores passed, with no timing violation | **Restored** |
| K54 | Early timers | | **The old check was wrong:** the manual lets a record that is `max_delay_s` past a timer fire it. The exception needs such a record next to the firing, and tests reject one that is 1 ms short |
| K55 | `many-keys.toml` | Not run: it needs 16 VMs | Unchanged. The cost per record rose as the rate fell, for the same utilization, but a quarter of the records is easier on the engine and its checkpoints. `many-keys-fast.toml` keeps 150,000 events/s. Neither met the target, so the change hides no failure |
| K55 | Random incidents, at the benchmark's limits | 22 of 24 hold | **Restored** for those. **Open:** seed 8 adds 29% of node time (limit 18%), and seed 6 is 92 s late (limit 71) |
