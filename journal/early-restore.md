# Restoring on suspicion

## Problem

A silent node is suspected after 0.5 s, and declared lost after 1 s or more. Only then did the coordinator plan, commit an attempt and deploy it, and only then did survivors read
their first byte. At full size those steps take 1 to 2 s, in which the links are idle. At a utilization of 0.75, each second of outage takes three more to catch up.

## Options

| Option | Decision |
| --- | --- |
| Declare the node lost sooner | Rejected. Two lost packets already take 0.85 s, and a false verdict rolls the whole job back |
| Prefetch into the survivors' tables, as a rescale does | Not built. The rows would interact with loans, a rescale in flight and the rollback, and a false alarm would have to undo them |
| Download the byte ranges into memory, and let the restore find them there (chosen) | Objects never change, so no prediction can be wrong in a way that matters. It reads a segment's rows twice, and also values that later segments have replaced |
| Shorter epochs and checkpoints until the job is fresh | Already there: see `catch-up-window.md`. The runs below committed about every 0.5 s while catching up |

The coordinator plans once a suspect has not answered its probe for 0.1 s and no further node has become suspect, and uses the same assignment after the verdict. Planning again would
choose other receivers, since it follows measured loads. A false alarm costs the reads of a restore, so a job then ignores suspicions for 60 s. The time for the plan is not counted as a
stall of the coordinator, which would have lengthened the node's timeout by more than the preload gains.

A recovery also waits while another node of the job is suspect. It could not start there anyway, and the nodes of a zone are declared lost over three checks, each of which used to plan and commit.

## Result

Two per-record stages of 20 subtasks with 2.2 GB in all, on MinIO with S3's latency, lost two of their 20 nodes in each run. The variants alternated three times on 5 shared cores, which were
saturated, so the figures are noisy and the job caught up in neither. Measured, in seconds from the verdict to the first commit; all output was right.

| | Six recoveries | Median | Requests after the `Deploy` until the rows were loaded |
| --- | --- | --- | --- |
| Without a preload | 1.4, 1.9, 2.1, 3.1, 3.2, 3.5 | 2.6 | 335 to 647 |
| With it | 1.3, 2.0, 2.0, 2.0, 2.2, 2.5 | 2.0 | 8 to 99, and 437 in the last, which preloaded nothing |
