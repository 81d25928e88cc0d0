# Kubernetes

The controller decides which node to release, so it needs to address single pods. The options were compared by reasoning,
not by measurement.

| Option | Outcome |
| --- | --- |
| A Deployment or StatefulSet of agents | Rejected. Kubernetes chooses the pod that a scale-down removes. |
| An operator with a custom resource | Rejected. It needs cluster-wide permissions, for no gain. |
| Bare pods from a ConfigMap | Rejected. Nothing validates the template at install time. |
| Bare pods from a PodTemplate that owns them | Chosen. An uninstall removes them. They cannot have a `maxUnavailable` budget. |

A record written before each create is not enough against leaks: a crashed controller's create can arrive after its
successor's delete, and an unschedulable pod never registers. The provider therefore watches its pods, and the controller
adopts any without a record.

Readiness by leadership would have kept standbys out of the Service, but also kept the Deployment unavailable for good and
blocked its disruption budget. Standbys forward requests to the leader instead.

The client is lightkube, because it is typed, asynchronous and built on msgspec, which the project already uses.

## Freeing machines

Going from 12 agents to 8 left two on each of four machines, so a cluster autoscaler could remove none.

| Option | Verdict |
| --- | --- |
| Pod affinity alone | Kept, but it only packs new pods. Which pod is released follows from which job shrinks. |
| Machines in the scheduler's objective | Not built. It would avoid a second move for one large job, but not when a small job's only node empties. |
| Replace the agents of the emptiest machine when others have room | Kept. It uses the ordinary drain, at the price of moving those agents' state once more. |
| Read the room from the machines' allocatable resources | Needs cluster-wide permission to list nodes and pods. The most agents seen on a machine needs none; a new leader starts without that history. |
