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

