# An epoch queue, and feedback from saturated nodes

## Problem

In the [second day of 4,000 jobs](crowded-nodes.md#the-second-run), nearly all lateness was on seven nodes of about 450 small jobs each. The controller did order moves off
them within seconds. Those moves took 15 to 100 s, even at 4.16 of 4 slots reserved, because the kernel shares the cores equally among hundreds of runnable workers. It thereby
starves exactly the jobs that are worth moving. Meanwhile the ledger counted them as gone.
