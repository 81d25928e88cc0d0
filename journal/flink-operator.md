# The Flink operator's autoscaler, and deployments that share a name

The operator (ae68e4f, `AbstractFlinkService.removeOperatorConfigs`) removes every `job.autoscaler` key from what it
deploys, so our check never matched. With `scaling.enabled: false`, which we advised, `JobAutoScalerImpl` still applies its
stored overrides, which we then kept as bounds. Only `enabled: false` clears them.

| Option | Outcome |
| --- | --- |
| Advice only for every job of the operator | Not built. `--apply` would then do nothing on most fleets |
| Read the FlinkDeployment | Not built. It needs access to each Kubernetes cluster |
| Recognize its effects: overrides for all vertices, or another client's request | Chosen. Until it first acts, nothing in Flink's API shows it, and we do rescale |

The configuration is read again after each restart, and the deployment's generation resets the verdict, because an upgrade
can keep the job's ID.

## Reports

Summing by job name added two namespaces, and predicted -1.7 slots saved. Filtering by job ID alone would lose the history
before each upgrade. The query now groups by job ID and common deployment labels, and the series that ended before the
observed one began are its predecessors. Against a real Prometheus, one deployment and two both give 7.2 slots (simulated).

## Before the operator's autoscaler acts

Waiting for its effects let both autoscalers act once. In the operator's source, the cluster's configuration is the same with the
autoscaler on or off until its first decision. What Flink does show is the operator itself: `FlinkConfigBuilder` sets
`$internal.flink.version`, and `FlinkConfigManager` the generation annotation. Such a job, and one whose configuration is empty or
unreadable, now gets advice only until the user passes `--sole-autoscaler`. The effects are still watched after that.
