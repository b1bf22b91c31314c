# Writing 16 KB batches once

## Problem

Batches of 16 KB on 1,000 partitions reached 0.35 to 0.65 of stock's rate. They go to the write-ahead log and later to their segments, so the guess was that the second write halves the rate.
The rate also fell to a quarter for seconds at a time, [for no known cause](direct-writes.md#measurements).

## The device

An idle virtual machine with 32 cores and ext4. Four threads wrote 4 MiB at a time with direct I/O, and synced each write. One run each.

| Writes | MiB/s in each second |
|---|---|
| Appends, the first 8 GiB | 2,596 to 2,880 |
| Appends, the following 21 s | 364 to 464 |
| Overwrites of 512 MiB, for 8 s | 2,716 to 3,284 |

**The slow periods are the device's.** It takes about 8 GiB of new blocks quickly, and then about 400 MiB/s. Thin provisioning on the host would explain that, but was not verified.
The earlier test wrote 2 GiB, so its limit of 2,050 MiB/s held for only 3 s. The write-ahead log is overwritten in place, so its bytes do not count toward the slow rate.

**Floor.** Three synced replicas on this device get 400 / 3 = 133 MiB/s in the long run, however often each byte is written. Over 35 s, the fast 8 GiB raise that to about 210.
Stock does not sync, and its page cache absorbs most of a run of 30 s. No design that syncs can reach 1.5 times its rate here.

## Designs

`data-many-partitions`, with four cores for each broker. One run of 9 s each, after 6 s of warm-up. The second column includes slow periods, and the third is the usual rate outside them.

| Design | MiB/s | Outside slow periods | Device MiB/s | Writes a second |
|---|---|---|---|---|
| **Write-ahead log below 128 KiB (kept)** | 156 | 190 to 250 | 1,026 | 12,250 |
| The same, with index and state files every 2 MiB instead of 128 KiB | 162 | 200 to 255 | 1,073 | 10,755 |
| Write once; each partition syncs its own segment, on 24 threads | 121 | 100 to 140 | 505 | 47,714 |
| Write once; up to 256 partitions share a `syncfs` (e72c804f) | 167 | 140 to 190 | 726 | 36,243 |
| The same with a cache of 300 MB | 161 | 140 to 180 | 718 | 43,401 |
| Shared syncs from 32 KiB; from 64 KiB, and the write-ahead log below | 159; 156 | 140 to 200; 160 to 220 | 886; 1,021 | 27,186; 18,116 |
| Write-ahead log below 1 MB, a checkpoint each GB, and write-back left to the kernel | 85 | 330 to 370, for 2 s | 528 | 1,942 |

- **Writing once is bound by operations.** The device takes 36,000 to 48,000 writes a second, and each append to a segment also rewrites a partial page and file metadata.
  A producer's five requests in flight keep those appends small, so the guess was wrong: the write-ahead log is what makes the writes large.
- **Rare checkpoints only defer the cost.** The commit thread then waited for the disk 90% of the time, behind the checkpoint's write-back.
- **CPU is not the limit.** With the kept design, samples of one broker's threads found about one running, of four cores, and the commit, write-behind and checkpoint threads waiting for the disk.
  Buffers off the heap would therefore not raise the rate of this shape or of large batches, where five flush threads waited on average.

Reading from a shared log without building segments would remove the small writes. It was not built: it has the same floor here, and stock could no longer open the directory in place.

## Beside stock

Three alternating runs of 30 s at 835318dd, with every record verified. Benchmarks on tmpfs used 12 other cores meanwhile. Stock warmed up for 19 s, and was still creating files at the start of its first run. Towline warmed up for 6 s.

| System | MiB/s | CPU ms/MiB | Produce p99, s |
|---|---|---|---|
| Stock | 239, 261, 252 | 38.8, 28.4, 28.1 | 3.5, 1.5, 1.3 |
| Towline | 139, 157, 146 | 17.1, 16.2, 16.7 | 2.3, 2.3, 2.4 |

That is 0.58 of stock's rate, and 0.7 of the floor above. In two runs, stock also fell to 90 to 150 MiB/s towards the end.
