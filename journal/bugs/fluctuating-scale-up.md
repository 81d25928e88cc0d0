# A scale-up shrank before its nodes had started

**Found by** the scenario `window-bursts`, after an unrelated change had moved one of its rescales.

**Symptom.** The job was over its target for 490 s. It requested three nodes and released them every 30 s, while a node takes 120 s to start.

**Cause.** A pending scale-up followed every fall of the needed size, and the backlog fell once in each window.

**Fix.** While a job catches up, its pending scale-up shrinks only if the need has fallen by a factor of 1.2.

**Test.** `test_pending_scale_up_does_not_shrink_with_a_fluctuating_backlog`.

**Cost.** Such a scale-up can be up to 20% larger.
