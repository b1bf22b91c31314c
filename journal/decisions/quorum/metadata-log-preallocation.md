# Preallocating the metadata log

## Problem

A commit waits for one `fdatasync` on a majority. Appending changes the file's size, so each sync
also writes the inode. Stock must still be able to open the directory and dump it after `kill -9`.

## Options

A probe with 200-byte writes, on ext4 without a journal on a virtual disk; two runs, microseconds:

| File | p50 | p99 |
|---|---|---|
| Appended | 209, 168 | 1,464, 616 |
| Sparse, size set ahead | 108, 121 | 531, 550 |
| Written ahead | 114, 131 | 281, 253 |
| Written ahead, `O_DIRECT` | 103, 118 | 307, 311 |
| Written ahead, `O_DIRECT` and `O_DSYNC` | 101, 119 | 294, 294 |

A sparse file allocates a block every 4 KiB, which shows at p99. Direct I/O gains about 10 µs and
would need aligned rewrites of the last block. So the file is written ahead, through the page cache.

`Log.flush` itself (`bench/storage`, 5,000 flushes, three alternating runs, on a 32-core machine
with a load average of 30 to 50):

| Step | p50 | p99 | p99.9 |
|---|---|---|---|
| None | 374, 282, 279 | 1,734, 824, 1,661 | 3,694, 1,205, 3,319 |
| 64 KiB | 226, 157, 213 | 1,168, 422, 1,722 | 2,357, 799, 3,196 |
| **256 KiB** | 246, 129, 220 | 993, 345, 992 | 2,038, 902, 2,211 |
| 1 MiB | 236, 110, 211 | 831, 354, 1,053 | 1,881, 584, 3,559 |

The steps differ by less than the noise. 256 KiB keeps the one flush that extends the file short on
a slow disk. A write of 16 KiB or more extends nothing, so a burst is written once.

## The fill byte

Zeros were the obvious choice and are wrong. From its source, stock's reader takes a length of 0 for
corruption and throws, which would fail `kafka-dump-log`. A length beyond the end of the file is an
incomplete batch to it, so the fill is `0x7f`. Stock also drops every segment after one that it had
to truncate, so a segment is trimmed and synced before the next is created.
`MetadataDirectoryTest` checks the dump and the restart with stock 4.4.0.

## What the crash test found

After a kill, the page cache shows changes that were never synced. A segment that the killed process
had deleted came back in a later power loss, in front of a new one (seed 194). A log now syncs its
directory before its first change. For the same reason it rewrites the bytes above its last known
durable offset: a failed sync leaves them readable and clean.
