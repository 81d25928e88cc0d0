# Garbage collection in proportion to new garbage

## Problem

Every 30th pass listed all output and read the index of every history object. That took 259 bytes per bundle: 22 GB
after a day on 1,000 nodes (extrapolated). Nodes also needed to put state and output in one bundle, to halve their PUTs.

## Design

A bundle can become garbage on three occasions, and the collector examines it only then.

| Occasion | How the collector learns of it |
| --- | --- |
| Its state is superseded | It follows the logs, and tracks the bundles that hold live state |
| Its output expires | It applies retention itself, so it sees the references that it removes |
| It was never committed | Names include the time, so a cursor lists each range of names once, 2 minutes later |

Whether a part was committed follows from the last epoch of its attempt, which snapshots now keep. No history is read.

| Option, reasoned about but not built | Why not |
| --- | --- |
| Reference counts in the log | A node's bundle belongs to jobs of several shards |
| Deleting on the log's word, without reading the header | A job that shares the bundle may not have committed yet |
| A window of recent history, to decide exactly which bundles were committed | Has no lower bound for a job that rarely commits, and is lost at a failover, when most uncommitted bundles arise |
| A slow sweep over all objects | In a versioned bucket it scans every delete marker |

At first two rare kinds of output bundle leaked. A failed upload that applied anyway looked committed, because its retry
had another name; retries now keep the name. A bundle that appeared after its listing was never seen; names are now listed
again after a day and after 32 days. Reading every header then would cost a GET per retained bundle, so only those that
were stored over 30 s after the time in their names are examined. The results below precede that change.

Superseded state is now kept until the next snapshot, so that a damaged log can be repaired. For a job with hourly
checkpoints that would have been 100 hours, so a slow log is padded to its next fold after 10 minutes.

## Results

`python -m benchmarks.garbage_collection --nodes 1000 --duration-s 900`: the real collector on a simulated fleet, one run
each on a busy 8-core machine. Each cell is for 300 s of virtual time. Both versions deleted 75,300 bundles in each of the
later periods.

| | First | Second | Third |
| --- | --- | --- | --- |
| b37c352: peak memory | 65 MB | 138 MB | 216 MB |
| Objects listed | 124,000 | 426,000 | 726,000 |
| Store calls; CPU time | 76,000; 29 s | 79,000; 25 s | 80,000; 33 s |
| Now: peak memory | 116 MB | 116 MB | 116 MB |
| Objects listed | 315,000 | 448,000 | 448,000 |
| Store calls; CPU time | 136,000; 57 s | 125,000; 59 s | 125,000; 53 s |

With a short history the new collector takes twice the CPU time, because it reads every entry. The first version also
kept every job's segment catalog current, and took 113 s; taking the roots from snapshots halved that.

A whole week was run for one node only (`--nodes 1 --duration-s 604800`), with that first version. Memory stayed at 49 MB,
and every day took 251,600 store calls, while the retained bundles grew to 604,800.
