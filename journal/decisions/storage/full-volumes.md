# A write without space fails, and the ballast is for the start

## Problem

The [reserve](free-space.md) limits only the broker's own appends, and counted only bytes. Another program ended the broker ([D-152](../../bugs/storage/D-152-foreign-writer-fills-volume.md)),
a killed broker lacked the space for its replay ([D-650](../../bugs/storage/D-650-no-start-on-full-volume.md)), and a lack of inodes did both ([D-652](../../bugs/storage/D-652-no-free-inodes.md)).
In each, the broker had acknowledged records whose space it did not hold.

## Options

| Option | Result |
|---|---|
| Handle `ENOSPC` in each writer | Rejected by reading, as before: appends take effect in memory before their write, and every caller would need a way back |
| Repeat the failed call below all writers until it succeeds | Built as 1aadbe632, and undone. We guessed that the callers tolerate a call that blocks. They do only if the disk resumes by itself: see [D-1120](../../bugs/storage/D-1120-blocked-writes.md) |
| Keep that, with a timeout for the metadata log and deletions that need no commit | Rejected by reading. Retention, moves and the start each need a further exception, and a deletion that is not durable first can lose a log that a crash revives |
| Repeat it only while the ballast lasts | Built as "Fail a write once the ballast is spent", and rejected. The broker often survives, but otherwise has given away the space for its start |
| **Fail the directory, as 0.4.0 does** | Chosen. The controller moves the leaderships at once, and the start has the whole ballast. D-152 stays open |
| Grow the idle file of the write-ahead log with the current one | Rejected by reading. It writes each byte once more, and a running broker could free that space only under the commit lock |
| **Grow the ballast with `fallocate` before a commit** | Chosen. It writes nothing, and any thread can shrink the file. A file system without that call gets the bytes from the next measurement. ZFS reserves nothing for it |
| Create a log's files before its first record | Rejected by reading. That puts three creations on the path of each new partition's first request |
| **Count five inodes for each segment without a file** | Chosen |

## Results

One broker on ext4 of 400 MB, under three producers. Another program wrote without a pause for 12 s (three runs in a row) or 30 s (three alternating runs), and its file stayed.
Then a broker that had exited was started once, and a topic of 96 MB was deleted. No run that resumed lacked an acknowledged record.

| Design | Broker exits | Writes resume after the program's end |
|---|---|---|
| Block (the independent test's two similar runs) | 0 of 2 | Not within 45 s |
| Repeat while the ballast lasts | 2 of 6 | In 1.5 to 1.6 s four times, and in 5.2 s once. Once the start failed, with an empty ballast |
| **Fail the directory** | 6 of 6 | In 2.5 to 3.4 s, with the start |

### The blocking design's first test

It missed the outages, since it removed the other program's files and changed little metadata.
Three brokers, six partitions, six producers with `acks=all`, and one broker on a tmpfs of 1 GiB and 2,000 inodes. Another program took every free byte or inode for 27 s or more. One run each.

| Fault | Longest pause of a producer | Back in all ISRs after the files' removal | Acknowledged, missing |
|---|---|---|---|
| Bytes, until the metadata log blocks too | 1.9 s | 2.0 s | 14,935, 0 |
| The same on a node that is also a voter | 1.9 s | 2.1 s | 16,718, 0 |
| Inodes at 100 a second, then SIGTERM and a start without a free inode | 1.8 s | 0.8 s | 16,061, 0 |

Without the 16 spare files, and with all inodes taken at once, that start failed.
