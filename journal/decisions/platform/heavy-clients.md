# A producer's latency beside heavy clients

## Problem

With [one accounting of memory](memory-accounting.md) no heavy client ended a node, but five of nine loads of `bench/overload` raised a
well-behaved producer's p99 more than 2x. At 8c0f59d, unpinned, with 3 s quiet and 8 s of load, the median ratios were 2.3 (L1), 3.0 (L2),
17 (L4), 2.9 (L7) and 3.5 (L8).

## Method

One idle virtual machine with 32 cores (AMD EPYC) and one disk. Each broker has 6 cores, the controllers 4 and the clients 10. 24 GiB of the
machine's memory is written once beforehand: on a fresh machine the first use of a page costs about 5 ms per MB, which lengthened young collections
to 40 ms and more. The loads are unchanged: 5 s quiet, then 10 s including the onset. **The method alone takes L4 from 17 to 3.1**,
so "before" is the unchanged product under this method. Three alternating runs:

| Load | Before (c9d646a2): loaded p99, ms | Ratios | After (adf1333e): quiet p99 | Loaded p99 | Ratios |
|---|---|---|---|---|---|
| `skewed-sizes` (L1) | 17, 31, 33 | 1.6, 2.8, 3.1 | 11.2, 11.5, 8.8 | 28, 25, 20 | **2.5, 2.2, 2.2** |
| `topic-deletion` (L2) | 14, 19, 14 | 1.4, 2.4, 1.3 | 9.0, 9.8, 9.6 | 13, 14, 16 | 1.4, 1.5, 1.7 |
| `unread-fetches` (L3) | 10, 10, 11 | 1.0, 0.7, 1.0 | 12.9, 11.5, 12.2 | 8.5, 8.9, 9.2 | 0.7, 0.8, 0.8 |
| `many-unread-fetches` (L4) | 33, 24, 29 | 3.6, 3.0, 3.1 | 7.8, 8.3, 8.8 | 22, 14, 25 | **2.8**, 1.7, **2.9** |
| `expanding-batches` (L5) | 13, 10, 9.8 | 1.8, 1.7, 1.3 | 8.0, 7.3, 6.9 | 9.5, 9.7, 9.2 | 1.2, 1.3, 1.3 |
| `overlapping-filters` (L6) | 8.3, 7.9, 6.6 | 0.7, 0.8, 0.7 | 10.3, 17.0, 8.2 | 6.8, 6.1, 6.6 | 0.7, 0.4, 0.8 |
| `repeated-configs` (L7) | 12, 12, 12 | 1.2, 2.8, 2.6 | 3.7, 4.8, 4.2 | 8.7, 9.2, 9.1 | **2.3**, 1.9, **2.2** |
| `partial-requests` (L8) | 11, 10, 8.9 | 1.4, 1.7, 1.8 | 5.5, 5.4, 6.5 | 6.7, 6.0, 6.7 | 1.2, 1.1, 1.0 |
| `new-producers` (L9) | 9.0, 9.1, 9.8 | 1.9, 1.6, 1.7 | 4.6, 5.2, 5.6 | 9.3, 10, 10 | 2.0, 2.0, 1.8 |

**L1, L4 and L7 miss 2x, and L9 is on it.** The quiet p99 ranges from 4 to 17 ms with the load before it and with compilation, which also explains
the ratios below 1. L4's longest latency got worse: 127, 64 and 79 ms before; 268, 115 and 232 after. No record failed and no node exited.

Another set of three ran while the machine's host was contended, with quiet p99s of up to 53 ms. Its ratios are lower (L4 1.3, 1.7, 1.0; L7 1.0, 1.2, 1.4;
L1 2.1, 1.8, 3.5) and mean nothing.

## Changes

Safepoint logs showed one cause in three loads: large arrays that survived a young collection, or sheer allocation. The loads are distinct, so each row
shows one change. Pauses are the loaded broker's total in 10 s.

| Change | Load | Pauses before, ms | After |
|---|---|---|---|
| Incomplete requests wait in pooled direct buffers | L8 | 77, 77, 61 | 3, 5, 5 |
| Records are read from the file into the direct buffer that is sent | L4 | 309, 237, 222 | 10, 11, 25 |
| ASCII strings are encoded without a temporary array | L7 | 396, 417, 417 | 23, 30, 28 |

The last one encodes long strings more slowly: L7's client gets 8 refusals in 10 s in place of 17, from an equally busy thread.

These were not measured alone:

- The launcher enlarges the descriptor table. In a process with threads each doubling took 32 to 48 ms, here inside `accept` on a shared event loop.
- `TCP_NOTSENT_LOWAT` on bulk connections. Half of the bulk loops' busy time in L4 was `writev` into sockets that nobody read.
- Clients' disk reads have their own threads.
- A segment flush is committed without the 2 ms commit interval.

## What failed

- Encoding a cold Fetch response on the disk thread, so that its heap array dies young, left L4 at 5.7 and 7.1 in two runs on fresh memory, against
  5.7 before. 3 GB of garbage and the 55 MB arrays still caused 300 to 600 ms of pauses.
- L1 was blamed on the shared disk. A probe's `fdatasync` has a p99 of 0.4 ms alone and 2.0 ms beside three writers of the same 45 MB/s, so the disk
  explains little of 25 ms.

## Cost

`bench/data-load`, 3 brokers on 4 cores each, three alternating runs. 9b2c3f67 also contains all other changes since the release.

| | 51e5617 | 9b2c3f67 |
|---|---|---|
| 5,000 small records/s: CPU, µs per record | 284, 260, 265 | 277, 288, 255 |
| 30,000 small records/s | 107, 102, 101 | 113, 109, 106 |
| Reading those back, MiB/s | 355, 238, 383 | 179, 237, 202 |
| Large batches, MiB/s | 394, 411, 390 | 534, 533, 423 |
| Their CPU, µs per record | 8.1, 7.8, 8.1 | 9.5, 9.5, 9.4 |
| Reading those back, MiB/s | 917, 949, 940 | 637, 942, 982 |

Small records still cost 5 to 7% more. The accounting classes are 0.8% of a profile, and no Java method is above 2%, so nothing was cheap to recover.
Read-back rates vary by a factor of 2 between runs of one build.

At 80,000 records/s on a contended host, 505a670e took 64, 64 and 70 µs and 9b2c3f67 took 78, 82 and 83. That is unexplained. It is neither the immediate commit nor
the socket option: 97, 76 and 80 µs with them, 83, 76 and 79 without.

## Not solved

- **L4:** a flight recording shows shared event loops waiting 10 to 15 ms for the monitor of `TrafficMemory.reserveByEviction`. While evicted connections
  are not yet closed the pool is above its limit, so small reservations also take the slow path, behind the disk threads' scans of 3,000 accounts.
  Subtracting `evictedBytes` in the fast path should end that; it was not tried.
- **L1:** a follower fetches nothing from a leader until the previous response is durable, so small records wait for the sync of a 900 KB batch of another
  partition. The cached batches also cause about 30 pauses and 110 ms in 10 s on each broker.
- **L7:** the rest was not profiled. Each request still fills 7/8 of the share before it is refused.
