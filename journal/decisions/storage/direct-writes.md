# Direct I/O, the bypass size and the commit interval

## Problem

Large batches cost 90% of stock's CPU time, and a third of that was `pwrite` into the page cache. A default Java producer on one partition waited for the
2 ms commit interval, or for two syncs once 32 KiB were pending. Batches of 16 KB on 1,000 partitions reached 0.8 of stock's rate.

## The disk

An idle virtual machine with 32 cores, and ext4 without a journal. One run of 1.2 s each, beside a writer that syncs 4 KiB every 2 ms (p99 0.3 ms alone).

| Writes | MB/s | CPU ms/MB | The small sync's p99, ms |
|---|---|---|---|
| Direct, 4 MiB, one thread, one final sync | 2,888 | 0.07 | 3.0 |
| Direct, two threads, a sync after each MiB | 1,797 | 0.28 | 1.4 |
| Direct, two threads, a sync after 4 MiB | 3,066 | 0.14 | 1.4 |
| Direct, four threads, the same | 3,119 | 0.18 | 3.5 |
| Buffered, four threads, the same | 1,352 | 2.04 | 8.6 |

Two threads reach the limit, which is why catch-up has two. The buffered figure includes the first touch of the guest's memory; on a machine that had run for hours it was 0.5 to 0.8 ms/MB.

## Changes

| Change | Why |
|---|---|
| A follower without consumers appends with direct I/O | Two of three copies are never read. The last, partial block goes through the page cache, so segments keep stock's format. The descriptor is opened for each write, so the file limit is unchanged |
| It keeps slices of the response until they are written, and then drops them | It saves a copy, and the collector no longer moves those batches. The cache is left to the leaders |
| An entry of 8 KiB or more commits at once | A threshold on all pending bytes would also sync more often under many small requests |
| The bypass starts at 128 KiB, not 32 | Five default batches are 80 KB. Below that size a second write is cheaper than a second sync |

## Measurements

`bench/data-load` on that machine: three brokers with four cores and a touched heap of 1.5 GiB each, on one volume. Stock has two fetchers and does not sync. Each figure is one run of 3 to 18 s, and
its CPU time includes the JIT compiler, which was a fifth of Towline's.

| One partition, default Java producer, after a warm-up of 6 s | MiB/s |
|---|---|
| Stock | 14.6 |
| 0f3e47b9 | 17.1 |
| With the immediate commit | 22.4 |
| Also with a bypass size of 256 KiB | 35.7 |

| Large batches | MiB/s | CPU ms/MiB |
|---|---|---|
| 256 KB on 100 partitions: stock; 0f3e47b9; direct followers; direct leaders too | 410; 200; 436; 231 | 23.9; 13.6; 14.4; 15.3 |
| 500 KB on 24 partitions: stock; all changes; direct leaders too | 478; 340 and 366; 423 | 20.1; 8.2 and 9.6; 8.3 |

| 16 KB on 1,000 partitions | MiB/s |
|---|---|
| Stock, once its files exist | 287 |
| 0f3e47b9 | 124 |
| All changes | 100, 188 |
| With a bypass size of 256 KiB; 512 KiB | 194; 211 |
| Without the `syncfs` calls of write-behind; and with a checkpoint size of 512 MiB | 142; 116 |

At times the rate falls to a quarter for 3 to 8 s, so these short runs differ more by chance than by their variant. Between those periods, large batches ran at 490 to 540 MiB/s and the small ones at 200 to 300.
The cause was found later: [the device slows down](shared-flushes.md#the-device) after 8 GiB of new blocks. Release 0.3.0 has those periods too, and one direct writer averaged 2,156 MB/s for 15 s, with no small sync above 36 ms.

| With all changes | Stock | 0.3.0 | Now |
|---|---|---|---|
| 500 KB on 24 partitions, 18 s: MiB/s; CPU ms/MiB | 413; 21.8 | 358; 9.8 | 391; 8.9 |
| One partition, after a warm-up of 13 s, three runs: MiB/s | 27.8, 26.0, 29.3 | Not run | 52.7, 57.0, 51.7 |
| 10,000 small requests a second: CPU µs for each; p99 ms | Not run | 191; 8.9 | 197; 8.8 |

So **the gain for large batches is within the noise**. Their three replicas write 57% of the disk's direct rate. Their CPU time is 41% of stock's, but 0.3.0 is below half on this machine too.

## What was not kept, or not built

- **Direct I/O on the leader** showed no consistent gain, and would send every consumer that lags by more than the batch cache to the disk.
- **Reference-counted buffers off the heap** were not built. In the profile of large batches, the copies that they would remove and the collector are about 20% of the samples: the gather buffer 6%, the responses 4%, the two frame buffers 5%, and the collector 6%.
  Every reader of the batch cache would have to release what it reads. The floor with direct I/O is about 1.1 ms/MB.
- **Batches of 16 KB are still written twice**, so their limit is a sixth of the disk's rate. The brokers used under two cores. A cache of 96 MiB gives each of 1,000 partitions under 64 KB for its second write, and a wall-clock profile showed the
  write-behind and checkpoint threads in `pwrite` and `syncfs`. Neither variant above helped. Writing once needs reads from a shared log.
