# Comparing with Flink's rules

The target was half the node time above the ideal of any `flink-rules` setting that is 99.9% fresh with no more rescales
than ours. [The first round's results](first-round-results.md#policies-compared) have the figures, all simulated.

We expected the ideal to be a lower bound. It is not: it sizes for the scenario's target utilization, and the search at
once found settings that run hotter. On `day` the first 46 settings already gave one 8% below the ideal.

| Reading of the target | Result |
| --- | --- |
| Against one set of values for all four scenarios | Met on each, by 5 times or more. |
| Against values tuned for `ingress-trace` | Met: 5.2% against 13.8%. |
| Against values tuned for `day`, `largest-job` or `fleet` | Missed: -0.8 to 1.3% above the ideal against -11.8 to -0.8%. |

Limiting the search to the scenario's target utilization did not change the last row, because a band of ±0.15 around
0.75 still lets a job run at 0.9.

Our policy saves more than those settings once its own target is raised (0.8 on `largest-job` and `fleet`, 0.9 on
`day`), with more rescales. We did not change the defaults to do so: the target utilization is the user's headroom, and
the settings that spend it were 97.9 to 98.6% fresh on the recorded trace.

Later tuning (`random-scenarios.md`) scales down earlier on a fall, where a high utilization is harmless. It narrowed the gap
to the tuned settings from 1.8, 1.5 and 0.7 points to 1.4, 0.5 and 0.2. The rest comes from running a rising load at up to 0.9.

The search is small: 70 of about 450,000 combinations. A longer one could narrow the margin on `ingress-trace`.
