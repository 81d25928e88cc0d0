# The fixed cost of an epoch, and the highest utilization

## Question for quiet machines

Written before any was started. On a shared machine, waits for a core hide both figures.

1. With two slots confined to two cores, what keeps a backlogged worker from its core?
2. What does an epoch cost each worker, its agent and the coordinator, and which parts of freshness follow from its length?
