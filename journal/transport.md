# Frames and authentication

## Problem

A worker can have hundreds of connections, most frames are tiny, and a handover sends many megabytes. Every port runs
code on request, so it needs the cluster's credential on loopback too.

## Design

`asyncio` streams keep a buffer per connection and copy each frame out of it; they were not built. All connections of
a loop read into one 128 KiB buffer, and the rest of a large frame is read directly into its final `bytearray`.

Measured once with `python -m benchmarks.infrastructure transport` on an 8-core machine shared with other work. Sender
and receiver share one process, with one frame in flight, so each frame pays for its own system calls.

| | CPU per 200-byte frame | 4 MiB frames per CPU second |
| --- | --- | --- |
| TCP | 23 µs | 1,800 MiB |
| TLS | 32 µs | 380 MiB |

TLS costs nearly five times as much per byte, so a loopback cluster does without it. Sending the token itself would give
it to any local process that took over a dead worker's port. Both ends therefore prove it with an HMAC of two nonces.

All hosts share one certificate, and peers do not check host names: autoscaled nodes have addresses that are unknown
when it is created. The authority's key is discarded, so no other certificate can be valid. Rotating the credential
needs a restart of the cluster.
