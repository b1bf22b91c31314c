# Serving a snapshot to every broker at once

## Problem

300 new observers took 5.6 s to catch up from Towline and 1.3 s from stock. With 1,000 brokers and 1.2 million partitions the
phase had not ended after 3 minutes. Reading the code gave four causes:

- One thread sent all snapshots, 4.4 GB.
- Replies were 32 MiB divided by the waiting observers, about 100 KB, and one MiB could be in flight, whatever the link.
- The log after the snapshot went out on the live observers' threads, copied batch by batch for each observer.
- That log is anything from 0 to 20 MiB, depending on when the last snapshot was due. The difference of 5.4 GB against stock's
  3.0 was this chance, not a property of either system.

## Roofline

The first estimate, 0.18 ns a byte, came from a C program with 75 sockets. In the server a byte costs about 0.45 ns (six threads over the highest rate seen), and 88% of it is
the kernel: on loopback the sender also runs the receiver's TCP, wakes the reader, and programs BBR's pacing timer for each
64 KB. Six threads therefore send about 13 GB/s, and 4.4 GB take 340 ms.

## Changes

Quiet machine, `hollowmere` with the voters on 14 cores.

| Variant | Caught up, ms | Log after the snapshot, MiB | Probe commit p99, ms |
|---|---|---|---|
| Tuned stock (an earlier run) | 1,290 | 3,000 | 61 |
| One thread (beside that run) | 5,614 | 5,400 | 9.3 |
| A catch-up thread for each fan-out thread, rate-based sizes, shared chunks | 586, 536 | 2,189; 2,404 | 9.3, 10.9 |
| And a new snapshot on demand | 403 to 560 in seven runs, median 489 | 52 to 70 | 6.4 to 15.4, median 9.9 |

The three parts of the third row were not measured separately, and most of these runs also varied a setting of the live
fan-out. Five later runs with the defaults or 8 threads took 429 to 648 ms, at a probe commit p99 of 1.1 to 2 times steady.
With 1,000 brokers the phase takes 12.4 s for 160 GiB, which is
the roofline, at a probe commit p99 of 9.9 ms.

**Sizes from the send rate.** A round of replies may take 300 ms at the thread's recent rate, and 8 ms of that rate may be in
flight. On a saturated link both fall back to the fixed values, so no reply outlives a stock peer's 2 s timeout.

**Shared chunks, not `sendfile`, for old log.** A read from the log checks each batch's checksum and epoch; `sendfile` would skip
that. `ChunkCache` reads each MiB once for all observers, holds 24 MiB at most, and is freed after two idle seconds. It was no
loss of speed either: on tmpfs, 4.3 GiB cost 2.4 s of CPU in `sendfile` and 2.0 s in `writev`.

**A snapshot on demand.** Writing one takes about 100 ms and saves each observer the log since the last. The first 8 observers
in 2 s get the existing snapshot, so one restarting broker never waits. Later ones are held, for their Fetch's wait time at most,
if that log exceeds a quarter of the snapshot. The quarter also bounds the extra writes at four times the log. On loopback the
wait cancels most of the gain; on a limited link the gain is the bytes. Compressed snapshots would gain more, but stock never
writes them, so they cannot be a default.

An earlier defect: each reply of old log was assembled on the heap, and the collections raised the probe commit p99 to 57 ms.

## A limited link

Three voters in a network namespace, each one's replies limited to 1 Gbit/s with 200 ms of queue; 300 observers and 30,000
partitions; one run each on a busy machine.

| Variant | Caught up, s | Sent, MiB | Probe commit p99, ms | Probe propagation p99, ms |
|---|---|---|---|---|
| One thread | 15.2 | 1,620 | 302 | 3,359 |
| All of the above | 11.4 | 1,191 | 331 | 424 |
| And the first reply counted | 11.4 | 1,191 | 41 | 61 |

The 300 ms were in the old design too. A connection moves to its catch-up thread only after the first reply, so another thread
writes that reply. The budget asked TCP at once, found nothing in flight, and let all 300 first replies pass. A first attempt
limited those replies to 4 KiB; it changed what a single FetchSnapshot returns, and was dropped.

Observers that restore from a snapshot are left out of the backlog that paces changes. Otherwise they would be its median.

## A backlog that no snapshot covers

Large snapshots are deferred during bursts, so a broker could find 3 million records and no snapshot ([Q-182](../../bugs/quorum/Q-182-burst-defers-snapshot.md)).

| Option | Result |
|---|---|
| Controllers never defer beyond a number of records | Not built. The leader would write 147 MB in every zone failure, although no broker needs it then |
| Request a snapshot, and serve the log meanwhile | Not built. A stock broker would learn a high watermark, after which it [must not get a snapshot](../replication/stock-broker-safety.md) |
| **Request a snapshot, and hold the broker** | Chosen |

The rule applies if the broker's backlog after the latest snapshot, at 32 bytes a record, exceeds that snapshot by 16 MiB: 1 million records at 120,000 partitions, and 5 million at 1.2 million.
So a zone that returns to 1.2 million partitions replays its few million records, which are smaller than the snapshot. A Fetch whose wait expires gets an empty response without a high watermark,
as from a leader that has not committed yet. A relay refuses such a child, which then asks a follower.

## Slow links

A round of 32 MiB takes 2.7 s at 100 Mbit/s, and a reply of 1 MiB as long at 3 Mbit/s ([Q-644](../../bugs/quorum/Q-644-slow-link-never-catches-up.md)).

| Option | Result |
|---|---|
| The broker halves its request after a timeout | Not built. It helps no stock broker, and each timeout closes the connection and restarts a follower's snapshot |
| **The timeout restarts while bytes arrive** | Chosen. It covers any batch and a stock leader, but neither stock brokers nor the wait in the controller's queue |
| Rounds from the send rate alone, without the 32 MiB | Not built. By calculation, the replies to a broker with a cycle over 180 ms would shrink to the minimum on an idle link |
| **A limit for each connection, from its last reply** | Chosen. It starts at 32 KiB, grows fourfold at most, and aims at 1 s from request to request and 300 ms in the queue |
