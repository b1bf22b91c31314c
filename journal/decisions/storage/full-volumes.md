# A full volume is a stalled one

## Problem

The [reserve](free-space.md) limits only the broker's own appends, and counted only bytes. Another program ended the broker ([D-152](../../bugs/storage/D-152-foreign-writer-fills-volume.md)),
a killed broker lacked the space for its replay ([D-650](../../bugs/storage/D-650-no-start-on-full-volume.md)), and a lack of inodes did both ([D-652](../../bugs/storage/D-652-no-free-inodes.md)).
In each, the broker had acknowledged records whose space it did not hold.

## Options

| Option | Result |
|---|---|
| Handle `ENOSPC` in each writer | Rejected by reading, as before: appends take effect in memory before their write, and every caller would need a way back |
| **Repeat the failed call below all writers** | Chosen. The earlier rejection confused a write with a sync. A positional write, a creation and a rename are idempotent, and the callers already tolerate a call that blocks |
| Block during the recovery of the logs too | Rejected by reading. One full directory would keep the others offline |
| Grow the idle file of the write-ahead log with the current one | Rejected by reading. It writes each byte once more, and a running broker could free that space only under the commit lock |
| **Grow the ballast with `fallocate` before a commit** | Chosen. It writes nothing, and any thread can shrink the file. A file system without that call gets the bytes from the next measurement. ZFS reserves nothing for it |
| Create a log's files before its first record | Rejected by reading. That puts three creations on the path of each new partition's first request |
| **Count five inodes for each segment without a file** | Chosen |

A failed write frees 2 MiB at a time, because a program that keeps writing takes the rest. A node that is only a controller still exits, which leaves the quorum to the others.

## Results

Three brokers, six partitions, six producers with `acks=all`, and one broker on a tmpfs of 1 GiB and 2,000 inodes. Another program took every free byte or inode for 27 s or more. One run each.

| Fault | Longest pause of a producer | Back in all ISRs after the files' removal | Acknowledged, missing |
|---|---|---|---|
| Bytes, until the metadata log blocks too | 1.9 s | 2.0 s | 14,935, 0 |
| The same on a node that is also a voter | 1.9 s | 2.1 s | 16,718, 0 |
| Inodes at 100 a second, then SIGTERM and a start without a free inode | 1.8 s | 0.8 s | 16,061, 0 |

Without the 16 spare files, and with all inodes taken at once, that start failed.
