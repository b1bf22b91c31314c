# What the batch cache holds

## Problem

The cache kept appends of 8 KiB or more as slices of the request frame and counted only the slice. A 9 KB batch beside a 900 KB one
held a hundred times what was counted (L1). It also stopped counting truncated bytes, kept the blocks of removed segments until the
next flush, and never slowed a follower.

## Options

| Option | Verdict |
|---|---|
| Count the frame for each slice | A frame with 100 partitions counts 100 times |
| Count references to frames | A shared counter for each append, and one small batch still holds a large frame |
| Copy every batch | Simplest, but also copies a batch that is nearly the whole frame |
| Copy unless the batch fills 8/9 of its array, and count the array | Chosen. No other log can take the same array. Frames must not be reused |

The store counts the heap of its blocks in the node's `BATCH_CACHE` pool. It writes at two thirds of the limit, down to one third. The old
64 MiB counted only unwritten bytes and allowed 96 MiB in all, so 96 MiB is the new default.

## Measured

One node and one Java producer on a 32-core machine that other builds kept at a load of about 30. The builds differ in more than this change.

| Load | 51e5617 | 5173522 |
|---|---|---|
| 900 KB and 9 KB records to two partitions, `-Xmx1g`, 25 s | OutOfMemoryError | 343 MB/s |
| 64 KiB batches to 16 partitions, three alternating runs, MB/s | 223, 278, 263 | 320, 311, 189 |
| The same, broker CPU ms for each MB, start-up included | 12.3, 10.4, 9.6 | 9.6, 11.2, 13.1 |

These runs vary too much to show the cost of the copy.

## Restarts

Recovery holds the write-ahead log in memory, and both files could reach 512 MiB whatever the heap. Their sum is now bounded by
half of the heap. Open segment files come from the descriptor budget (L9); before, recovery alone opened up to 4,096 of them.
