# Many machines

## Question

Written before any cluster was started.

On one 32-core machine, the 40-operator graph at 600 subtasks used about 90 workers at 14% of a core each. At 3,000
subtasks that is about 65 cores, so the user's width does not fit on one machine. One machine also hides three things:

1. A commit waits for the slowest worker and the slowest upload. How does its latency grow with real nodes?
2. Prefetch shares a network with the exchange. What does a live rescale do to freshness there?
3. A destroyed node and a power loss close no connection. Does a wide job recover from them with correct output?

The smallest cluster that answers this holds about 440 workers at 16 to 32 for each 8-core node, a control node and a
store node. It grows in steps, from 600 subtasks on 6 nodes.
