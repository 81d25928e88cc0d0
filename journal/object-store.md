# The object store

Figures are single measured runs of `python -m benchmarks.infrastructure store` on an 8-core machine shared with other
work.

## Problem

A commit is the conditional creation of a manifest, so the store must be atomic and durable. The slowest upload of a
checkpoint sets its commit time.

## Directory

obstore's `LocalStore` never calls fsync, so the directory store is our own: write and sync a staged file, link it into
place, sync the directory. A 10 kB write takes 3.3 ms (median; maximum 18 ms).

A link is visible before its directory is synced. A reader could act on a manifest that a power loss then removes.

| Option | Outcome |
| --- | --- |
| The writer locks the file until the sync | Not built: a paused writer would block all readers |
| Readers always sync the directory | Not built: every read would pay for a disk flush |
| The staged link stays until the sync, and a reader that sees two links syncs the directory itself | Chosen |

## Hedged uploads

300 uploads of 10 kB to MinIO, through a proxy that holds 1% of them for 2 s:

| Design | Median | Maximum | PUTs |
| --- | --- | --- | --- |
| One request | 6.1 ms | 2,022 ms | 300 |
| A second request after 4 times the recent median for the size, at least 0.25 s | 7.9 ms | 267 ms | 303 |

The delay follows the median so that a store which is slow for everyone does not get twice the load. That was not
enough: 3,011 new workers had no median yet, and their first checkpoint uploaded 7 GB for 3.8 GB of state (measured).
The delay is now 8 times longer for a process's first 5 uploads, and for 5 after each repeated one. Conditional writes
are not hedged, and obstore does not retry them: a second request would report the first one's object as a rival's.

## What failed

- We expected obstore's `get_ranges` to return short data for a truncated object. It merges nearby ranges and then
  panics in Rust when one starts past the end. We now merge ranges ourselves and report corruption.
- With no retry at all, racing conditional writes to MinIO sometimes failed to send, apparently on pooled connections
  that it had closed after a lost race. They are now repeated for 1 s, and a conflict after a failed request counts as a
  lost race only if the object's content differs.
- A missing bucket has the same HTTP status as a missing object, and an unmounted directory lists as empty. Either
  would look like a log without manifests, so both are reported as an unavailable store. At first any process that
  opened the store created its directory, so a worker restarted during the outage let commits go to the empty one. Now
  only a cluster whose metadata store has no cluster ID creates it, and a coordinator compares the IDs when it starts.
- S3 documents a 409 reply while a competing conditional write is unfinished. The object may never appear, so that
  reply is a retryable failure and not a lost race. This path has not run against AWS.

## Counting writes

`bench` needs the writes of processes that it kills, whose counters die with them. With
the wrappers of `scenario/bench/request_log.py`, each request appends 9 bytes to one file. The stores have no code for it.
