# Index entries stay in their files

## Problem

Every segment kept its whole index on the heap, up to 4,096 entries or 80 KiB. That is 0.8 GiB for 10 TiB in segments of 1 GiB, and 12.5 GiB in segments
of 64 MiB (U-10). No budget counted it. An earlier review held that loading on demand was blocked by the rule that no I/O runs under a log's monitor.

## Options

| Option | Result |
|---|---|
| Fewer entries | It only moves the limit, and lengthens every seek |
| Unload sealed segments only | This was the first plan. With 10,000 replicas in 10 TB, half or more of the bytes are in last segments, so it does not reach the target |
| A cache of loaded indexes | It needs eviction across the monitors of all logs. The page cache already holds the files |
| Memory-mapped files, as stock has | One mapping for each segment meets `vm.max_map_count`, and a page fault is I/O under the monitor |
| **Unload what the file holds, and read it for a seek** | Chosen |

An index without some of its entries is still a valid index, so every lookup under the monitor stays correct. The first and the last eight entries stay.
A sequential reader continues from a read hint. Any other read already does I/O outside the monitor, and now reads the index file first, at most 80 KiB.
The writer loads the entries before it rewrites or deletes the file. If the file is lost, seeks scan from the segment's start until the next start rebuilds it.

## Results

`bench/dense-broker` with `-Xmx4g`, 10,000 replicas, 9.8 TiB and 12,000 connections, one run each, on tmpfs and four cores of an overloaded machine.
The machine's limit of 20,000 descriptors allowed no more connections.

| Segments | Live heap after the start, before (320dc990) | After | After, with connections, reads and writes |
|---|---|---|---|
| 10,000 of 1 GiB | 1,090 MiB | 50 MiB | 95 MiB |
| 40,000 of 256 MiB | `OutOfMemoryError` | 74 MiB | 119 MiB |

A connection takes 1.9 KiB, so 50,000 would add 92 MiB. Nothing else needed a fix. The start still reads and checks every index file, which took 15 s for 3.2 GiB.
The cost is the read of the index file in each seek without a hint. It was not measured by itself.
