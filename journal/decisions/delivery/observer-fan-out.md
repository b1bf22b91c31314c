# Sending the log to 300 observers

## Problem

Stock answers observers and voters from one thread, and sends each record to an observer before the high watermark that
covers it. In a burst of 50,000 records its probe commit p99 is 795 ms. The floors are in
[metadata-path-rooflines.md](../../measurements/metadata-path-rooflines.md): a reply costs 11 µs plus 0.18 ns a byte, and at 1 Gbit/s the link
is the only limit.

Figures are from `hollowmere` (5 voters on 14 cores) on a quiet machine unless a table says otherwise.

## Own threads, committed records only

Tag `baseline` already had the structure: a connection moves to the Raft thread, a fan-out thread or the
catch-up thread according to its requests; fan-out threads decide from an immutable view; one reply carries records and their
high watermark. Medians of three alternating runs:

| | Tuned stock | `baseline` |
|---|---|---|
| Burst: probe propagation p99; probe commit p99 | 666; 795 ms | 30; 22 ms |
| Burst: visible; leader CPU | 1,060 ms; 5.1 s | 578 ms; 2.7 s |
| Steady: commit p99; propagation p99 | 37; 45 ms | 9.1; 12.1 ms |

This includes the controller's pacing and the missing linger timer; the parts were not measured separately.
`towline.quorum.strict.stock.replies` gives up the cut at the high watermark, for comparison with captured traffic.

In a profile of the steady phase the fan-out threads are 75% of the leader's CPU time, at 27 µs a reply, and 64% of that is
the kernel. Decoding and deciding are a few percent, so nothing was gained by caching encoded replies, and it was not built.

## Shared buffer or `sendfile`

| µs of sender CPU per reply (C, loopback) | 4 KB | 64 KB | 256 KB | 1 MB |
|---|---|---|---|---|
| One `write` from shared memory | 11 | 21 | 57 | 344 |
| Header, `sendfile`, trailer | 21 | 27 | 58 | 695 |

`sendfile` lost at every size, so at first it was not built for the live log. **That microbenchmark misled.** In a profile of the
real server the kernel's copy is 27% of the fan-out threads, and a byte costs 0.45 ns, not 0.18. The likely reason is that its
75 sockets reused a few pages that stayed in one cache. So the burst's floor with a copy is 146 ms and 0.85 s of CPU, and 480 ms
and 2.9 s with 1,000 brokers.

Commit `0430adf` is a prototype that keeps a copy of the window in a deleted file. Each figure is one run of 10 or 14 bursts:

| Variant | Burst visible, ms | Leader CPU, s | Probe propagation p99, ms |
|---|---|---|---|
| Shared buffer | 295, 255, 277, 303 | 1.82, 1.70, 1.66, 1.79 | 59, 44, 49, 49 |
| `sendfile` from a copy | 250, 249, 258, 242 | 1.58, 1.47, 1.57, 1.42 | 51, 42, 43, 45 |
| The same with `TCP_CORK` around the three writes | 372, 421 | 2.37, 2.48 | 38, 38 |

Corking was expected to save two wake-ups a reply. It lost badly, [because of BBR's pacing timer](burst-fan-out-cost.md#copying-or-sendfile). The prototype writes files on the
fan-out threads, which a stalled disk would block. The final design (`ActiveSegment`) sends from the log's own last segment, with
positions computed from the in-memory tail. It never waits for the leader's write: batches that are not synced yet, replies
below 32 KiB and TLS connections use the shared window as before.

| A later commit, on a noisier host | Burst visible, ms | Leader CPU, s | Probe propagation p99, ms |
|---|---|---|---|
| Shared buffer | 321, 298 | 1.98, 1.82 | 65, 58 |
| `sendfile` from the segment | 309, 282 | 1.80, 1.67 | 76, 79 |

The gain is 9% of the CPU, less than the prototype's. The p99 was worse in both pairs. Almost all of those slow probes were in
the fifteenth burst of a run, in both variants, and spent their time waiting for the commit. The cause was not found. A faster
drain widens the pacer's window, so a part of the gain should go back into a shorter bulk delay.

## epoll or io_uring

Commit `b87abcc` is the prototype. Moving a connection between event loops did not work on io_uring (no leader was elected),
so both sides of this comparison run without moves. Three voters, 30,000-record bursts, both builds at the same time on a
busy machine, two runs:

| | epoll | io_uring |
|---|---|---|
| Steady: leader cores | 1.76, 1.81 | 1.76, 1.92 |
| Steady: commit p99, ms | 12.2, 11.4 | 16.5, 13.2 |
| Burst: leader CPU, s | 1.84, 1.94 | 1.53, 1.66 |
| Burst: visible, ms | 352, 839 | 286, 653 |

Commit `07fc9c7` repeats that for the fan-out threads alone, by moving a duplicate of the descriptor, so that voters keep their
thread. Five voters on a quiet machine, two runs each, both with the shared buffer:

| | epoll | io_uring |
|---|---|---|
| Steady: leader cores | 1.18, 1.27 | 1.20, 1.25 |
| Burst: leader CPU, s | 1.66, 1.79 | 1.57, 1.51 |
| Burst: visible, ms | 277, 303 | 252, 247 |
| Burst: probe propagation p50; p99, ms | 18, 17; 49, 49 | 21, 20; 49, 50 |

io_uring saves 10 to 15% in a burst and nothing in steady state, because the cost is TCP and wake-ups, not system call entry.
`sendfile` on epoll saves as much; the two were not combined. A connection cannot move back from io_uring, and container runtimes
often block it. epoll stays.

## A limited link

Three voters in network namespaces behind a 1 Gbit/s token bucket with 200 ms of queue; one 30,000-record burst a run. The
burst took 11.1 to 11.3 s in every row, for about 1,250 MiB, which is the link's rate.

| Variant | Probe commit p99 | Probe propagation p99 |
|---|---|---|
| No limit on bytes in flight; pacing by the median observer | 393 ms | 2,431 ms |
| 4 MiB in flight | 97 ms | 4,219 ms |
| And pacing by the 90th percentile | 79 ms | 721 ms |
| And round robin in place of lowest offset first | 104 ms | 760 ms |

- **The limit alone made propagation worse.** The likely cause: each thread has its own share, and a thread that falls behind
  sends larger replies on fewer connections, so TCP gives it even less. The median observer did not show that.
- **Lowest offset first** looked right, since the last observer decides propagation. But observers that are catching up
  would then starve the live ones for the whole catch-up. Round robin costs little.
- **A reply stops counting when TCP has delivered it** (`TCP_INFO`), not at the next Fetch. Otherwise brokers that process
  slowly would look like a slow link. For the same reason the limit is fixed, not adapted to the delay of replies.
- **The limit follows the round trip.** At 1 Gbit/s and 3 ms, three quarters of a fixed 4 MiB only queued. Observers within 3 ms
  now get 1 MiB and those beyond 12 ms all of it. In a namespace that took the burst's probe commit p99 from 163 to 71 ms, at
  the same duration. The limit also rises to 8 ms of the measured send rate, which a saturated link cannot reach; on loopback that
  spares most `TCP_INFO` calls, which had been 7% of the fan-out threads.

With the fixed limit, on six machines with 1 Gbit/s links and a 3 ms round trip, the full burst took 18.1 s (2,103 MiB), with probe commit p99 164 ms
and propagation p99 586 ms. Stock had 30 s or more, 4,768 ms and 33,243 ms in an earlier run on such machines.

## Reply rate and thread count

Under load every commit starts a round of small replies, which takes processors from commits. Each thread therefore has a
sustained reply rate. A sweep on 7 cores with the log in memory, where the default was then 2 threads:

| Variant | Steady commit p50; p99 | Steady propagation p50; p99 |
|---|---|---|
| No rate limit | 2.2; 7.9 ms | 4.0; 11.4 ms |
| 20,000 replies/s a thread | 2.4; 10.4 | 7.0; 15.6 |
| 10,000 | 1.7; 7.8 | 16; 21 |
| 20,000, with 6 threads | p99 5.9 and 8.0 | p50 4.6 |

A wrong guess: that the limit would only act in overload. 200 changes/s to 300 observers are 60,000 replies/s, so with two
threads it acted all the time. Six threads also cut the burst from about 820 to 480 ms. The default became half of the
processors, up to 6. A reply above 2 KiB counts three times, so that a burst uses fewer, larger rounds; that was not measured alone.

Later sweeps on 14 cores, with the shared buffer, one run each. None beat the default on both burst figures:

| Variant | Burst visible, ms | Leader CPU, s | Probe propagation p99, ms |
|---|---|---|---|
| Default (four runs) | 255 to 303 | 1.66 to 1.82 | 44 to 59 |
| 10,000 replies/s a thread | 359 | 1.92 | 57 |
| 60,000 | 259 | 1.71 | 54 |
| 4 threads of 30,000 | 361 | 1.83 | 39 |
| 64 MB in flight | 271 | 1.63 | 41 |
| Bulk delay 30 ms | 221 | 1.38 | 61 |
| Bulk delay 25 ms and 10,000 replies/s | 247 | 1.44 | 53 |
| No snapshots | 245 | 1.49 | 41 |

A wrong guess: that fewer, larger replies would save processor time. The pacer sees the longer round as delay and admits less, so
the burst has as many rounds as before and lasts longer. The slowest probes are nearly all ISR changes. They first wait for their
broker's AlterPartition in flight, which carries completions of the burst, and so pay for two commits.

With `sendfile`, 8 threads of 15,000 replies/s gave 245 ms, 1.44 s and 56 ms in one run, on a host that was quieter than for the
runs with 6. Under TLS the threads are the limit, and 8 cut the burst from 818 to 647 ms. The default's upper bound is therefore 8.

## Other shapes

One or two runs each on the quiet machine, with 6 threads. Stock was not run beside them.

| Workload | Burst visible, ms | Leader CPU, s | Probe propagation p99, ms | Limit |
|---|---|---|---|---|
| `tenfold`, shared buffer | 1,003; 1,155 | 5.7; 6.2 | 76; 70 | 6.3 GB through the kernel, and a round of 25 ms |
| `tenfold`, `sendfile` and a bulk delay that grows with the brokers | 895 | 5.4 | 90 | |
| `tls` | 688; 818 | 4.7; 5.0 | 53; 44 | A copy and an encryption for each observer |
| `mixed-towline-leader` | 451 | 2.0 | 56 | |
| `round-trip-30ms` | 782 | 1.9 | 144 | 8 requests in flight need 6 commits of 67 ms in a row, 400 ms |

Under TLS the JDK's provider and its copies are 28% of the fan-out threads. BoringSSL in the server could save a part of that,
but would change which key stores and cipher names work, so it was not tried.

Later work on these shapes is in [burst-fan-out-cost.md](burst-fan-out-cost.md).

## The generator

| Change, for both systems | Gain by itself |
|---|---|
| Request threads build change requests and match their results; a loop is woken only if it may block; probes run first | Control thread: from about 150 to 120 ms a burst |
| TLS with BoringSSL, reading 256 KiB per system call. The JDK decrypts in two passes, and stock's client reads one record a call | Busiest thread in a `tls` burst, on a busy machine: from 1,297 ms (while profiled) to 580 ms |
| Shenandoah with huge pages in place of ZGC | Rejected: its event loops stalled for up to 400 ms |

## Scheduling policy

The guess: a thread on the commit path wakes on a processor where a fan-out thread is in the middle of a round, and waits for
its time slice. `ThreadScheduling` gives fan-out threads `SCHED_BATCH` and a 20 ms slice, so that others preempt them. One run
each, bulk delay 25 ms:

| Variant | Steady commit p50; p99 | Burst: visible; probe commit p99; leader CPU |
|---|---|---|
| Default policy | 2.8; 6.4 ms | 318 ms; 47 ms; 1.9 s |
| Batch policy for the fan-out | 2.5; 8.8 | 272; 43; 1.7 |
| And 100 µs slices for all other threads | 2.4; 5.0 | 279; 55; 1.6 |
| Batch policy, 10 observers in place of 300 | 2.2; 6.0 | |

The guess was wrong for steady commits: they are almost as slow with 10 observers. The policy is on by default for the shorter
burst, on thin evidence; `towline.quorum.fan.out.slice.ms=0` turns it off. The short slices were not adopted: one run cannot
separate them from noise.

## What limits a steady commit

See [commit-latency.md](../quorum/commit-latency.md).

## All observers fetch the snapshot at once

See [snapshot-serving.md](snapshot-serving.md).

## Defects that only scale showed

- With 1.2 million partitions a snapshot (148 MB) exceeds the retention size, so each new one deleted all earlier log at once.
  Observers that were seconds behind then needed a snapshot. Retention now keeps what observers are reading.
- At that size, 3 million unpaced ISR changes left 1,000 observers more than the 32 MiB tail behind, and the one catch-up thread
  had not served them from the disk after 200 s. With a 256 MiB tail the phase took 32 s, so the tail now grows with the snapshot.
- The check for observers that never read closed a voter's connection, which had carried one anonymous survey Fetch before.
  It now closes only connections with an unwritten reply.

## The rules as built

Fan-out threads read a published view of the log and answer all observers
from the segment's page cache or from one shared buffer. They send committed records only, so one reply carries the records and the high
watermark that covers them. An observer that is far behind gets a snapshot, even if the log is still there,
unless it may be a running stock broker.
Catch-up threads send snapshots and old log, and if many observers need a snapshot at once the leader first writes a new one.
