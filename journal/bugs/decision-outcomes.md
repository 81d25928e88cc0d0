# Decisions and their outcomes

Near `max_nodes`, the controller requested and released a node every second: 56 times in a model of the real loop, and 46 times on
a local cluster. A scale-up that fitted only in part reserved a new node, and the loop then rewrote the decision's action to
`refuse` for the history. The next planning cycle, which can precede the next evaluation, saw no scale-up and released the node. The
tests and the simulator evaluated before every cycle, so neither saw it.

| Option | Result |
| --- | --- |
| Keep `rescale` for a job that waits for nodes | Ends the churn, but one field still serves planning and reporting |
| **An `Outcome` beside an unchanged `Decision`** | One node requested, none released unready, and the job reaches 5 subtasks on the local cluster (measured) |

A new node is also kept for one start-up time from its request, as a reserved existing node already was. The loop's tests now
plan twice for each evaluation.

Spare slots follow the same rule: they are counted while the cycle's pending moves are in the ledger, so a scale-up that takes
spares and the request that refills the pool come from one cycle.
