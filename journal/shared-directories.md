# A file sink verifies that its hosts share the directory

## Problem

The manual requires a directory that every node mounts, but a sink created a missing one. On a node without the mount, or in a pod without the volume,
it published to the local disk and reported success. That output was lost with the node. A review of the preconditions that nothing detected found it.

## Options

| Option | Outcome |
| --- | --- |
| Refuse a local file system in a cluster of several hosts | Not built. Containers share local volumes, and one agent host with a remote coordinator is valid |
| Stall if the sink has published, and the directory has no cursors | Not built. Replacing the directory is documented, and two hosts that start together each have their own cursors |
| Record the host in each receipt | Not built. It changes the log's format, and misses the first checkpoint |
| The first host writes a marker into the directory, and then its name into the store with a conditional creation. Any other host must find that marker | Chosen |

The marker precedes the claim, so a crash between them leaves nothing that another host waits for. A worker restores the marker before each write, so a directory
that is replaced on one host, or under a running sink, needs no command. Otherwise a replaced directory looks like a missing mount, and the user decides for that host.

## Cost

One read of the store for each worker process and file sink, one object of a few bytes that is never deleted, and one read of the marker for each part.
Hosts with equal names are not told apart, and a mount that disappears under a running worker looks like a replaced directory.
