# One sync for many logs

## Problem

With 1,200 replicas per broker at 20,000 records/s, a profile showed 13% of a broker's CPU time in a
checkpoint, and the produce p99 rose from about 30 ms to between 100 and 600 ms for some 15 s. The
checkpoint synced each log, and a new log took five syncs for its directory and files. On this
virtual disk all flushes queue behind each other, so the write-ahead log's syncs waited too. The
machine was also loaded by other work (load average 60), so the latencies are only indicative.

## Options

| Option | Verdict |
|---|---|
| A larger write-ahead log | Not built: the same stall less often, and a longer replay |
| `sync_file_range` for each file | Does not store a file's size or its directory entry |
| One `syncfs` for all logs | Not built: 128 MiB of write-back would queue ahead of the next commit |
| One `syncfs` per 128 logs | Chosen: 10 flushes in place of 1,200 to 6,000 |

`syncfs` also writes other programs' dirty pages on that file system, and reports errors only on
Linux 5.8 or later. Its descriptor stays open, so that no error is missed.

Linux 5.8 was a wrong guess at the minimum. It reports the errors of file write-back, but still ignores the result of the file system's `sync_fs`, which commits the
journal and flushes the device ([the kernel's list, December 2020](http://lkml.iu.edu/hypermail/linux/kernel/2012.2/00910.html)).
[OpenZFS works around that](https://github.com/openzfs/zfs/pull/17420) below 5.17. A version does not show what a distribution has backported, so all kernels take one path
([D-305](../../bugs/storage/D-305-hidden-flush-error.md)):

| Option | Verdict |
|---|---|
| Require 5.17 in the documents | Release 0.4.0. Nothing enforced it |
| Sync each file | 1,200 to 6,000 flushes for each checkpoint, as above |
| Rewrite and sync a probe file after `syncfs` | It needs a block and an inode, which a full volume lacks at start-up |
| Set the directory's time, and `fsync` it after `syncfs` | Chosen. It forces a journal commit and a flush whose result is reported, and fails on a journal that an earlier commit has aborted |

No kernel below 5.17 was run. Below 5.8, `syncfs` also hides the errors of file write-back, which this does not report.

In the same change the write-ahead log is extended ahead of its commits, so that a sync writes no
inode. The two were not measured separately.

## Recovery

Restart after `kill -9` until in sync, with 7,000 replicas under load, at a load average of 30 to 70:

| Version | Seconds |
|---|---|
| Replay in parallel, then write the logs on one thread | 11.1 |
| Write in parallel, one `syncfs`, no sync after a truncation that rewrites the same bytes | 11.1, 8.7 |
| Also empty a log that has no checkpoint in place (load average 100) | 8.7, 6.7 |

The second row was a wrong guess about where the time went. A profile showed that a log which had
been written but never checkpointed was deleted and created again, with two directory syncs.
