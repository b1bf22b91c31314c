# One admission rule

It replaces [the bulk pacer](controller-bulk-pacing.md) and [the backlog limiter](controller-backlog-limit.md).

## Problem

The constants of those two were fitted to simulated brokers that apply nothing. On 99 real brokers on separate machines, 51e5617 needed
5.5 s for a rebalance of 25,000 moves, and a probe reached the last broker with a p99 of 595 ms. With stock brokers the figures were
12.2 s and 2,735 ms. There were three causes:

- Half of the records are completions. They passed the pacer, three to a batch, and queued ahead of probes.
- The leader sent 7 MB to each broker, for which plain TCP needs 1.8 s.
- A stock broker fetches at once and applies seconds later, so its fetch offset says nothing about its queue.

## The rule

A class of writes is admitted while the part that the brokers lack fits a window. When a write is released, the window becomes the
bytes released during that write's round trip, scaled to a target time. `AdmissionControl` has three such windows.

| Choice | Alternative, and why not |
|---|---|
| A window | "Admit while the oldest undelivered batch is younger than a bound" admits a whole burst before the first delay is visible |
| The rate of one write's round trip | Bytes in the last N ms: brokers advance in whole rounds, so a window that is released at once would never shrink |
| A target of two shortest round trips | A fixed 22 ms gave rebalances of 1.66 and 1.69 s, 60 ms gave 1.48 and 1.50 s, and 120 ms 1.43 to 1.53 s, with equal p99. On loopback, 60 ms is four times too long |
| Completions wait for the previous bulk batch | The former 30 ms linger delayed probes too. Now 7,613 batches become about 40 |
| Each class counts its own bytes | With all bytes, an ISR shrink would wait behind a rebalance, and saturation would starve bulk work |
| A record counts as at least 132 bytes | Otherwise 3,700 elections fit the smallest window |

Admission and compression alone gave 1.96 and 1.63 s, with a p99 of 189 and 122 ms. Large batches compress five times, against 3.6 before.
Limiting each fan-out thread to one round in 20 ms, to shorten the queue at the leader's link, changed nothing (1.47 to 1.66 s).

## Stock brokers

A stock broker reports its applied offset every 2 s. With 99 brokers that is a sample every 20 ms, of one broker each.

- **The lowest of the last few reports** was rejected by arithmetic. With three brokers, it admits one window in 1.3 s even for
  records that cost nothing, such as ACLs.
- **Each broker keeps the delay of its last report** (`ApplyDelays`). That slows nothing unless a broker is really behind.

One rebalance each, in clusters whose stock controllers needed about 8.7 s at a p99 of 4,200 ms:

| Broker that sets the pace | Delay, ms | Smallest window, KiB | Duration, s | Probe on the last broker, p99, ms |
|---|---|---|---|---|
| Second slowest | 500 | 256 | 11.9; 10.6 | 1,246; 1,294 |
| Second slowest | 300 | 128 | 16.2; 14.0; 14.6; 11.0 | 1,139; 1,506; 889; 1,029 |
| Slowest | 400 | 128 | 12.3; 12.3 | 1,072; 1,787 |
| Slowest | 500 | 128 | 12.0 | 780 |
| Slowest | 400 | 256 | 10.7 | 637 |

A tighter window was the wrong guess: it lengthens the rebalance and leaves the tail, which belongs to the one slowest machine. The
median broker's p99 is 200 ms in every row. So the slowest broker sets the pace, counted as at most twice as late as the second
slowest, which keeps a stuck broker from stopping bulk work.

**The duration cannot fall below stock's by pacing.** It is the slowest broker's own work: opening, closing and re-fetching about 1,500
replicas. Unpaced, that broker merges its backlog into a few large deltas and is never idle. Paced, it pays each delta's fixed
cost 25 times, and the last completions wait for stock's 500 ms polls and 1 s fetch backoff after the last admission. Those costs
were read from stock's source, not profiled.

## The rules as built

| Queue | Holds | Served |
|---|---|---|
| Registration | Broker registrations | First, one at a time. The other queues are served in between |
| Urgent | Heartbeats | At once |
| Failover | Fencing, one broker at a time; elections of missing leaders; ElectLeaders that is unclean or names fewer than 100 partitions; UnregisterBroker | Next, and never paced. Small changes pass between its steps |
| Normal | Other AlterPartition requests; other requests with fewer than 100 items | At once, unless the typical broker lacks too many of them |
| Completion | AlterPartition that only enlarges ISRs, of moving partitions or of at least 100, none below its minimum ISR | With compression, together in the next bulk batch, or once the median Towline broker has applied the previous one. Otherwise as fast as the brokers apply them |
| Bulk | Larger requests, periodic preferred elections | As fast as the brokers fetch and apply them, and [after waiting small work](saturated-controller-thread.md) |

A request for a full queue gets `REQUEST_TIMED_OUT`. The log is one queue, so a change waits for the records ahead of it. One rule
bounds that wait: a class of writes is admitted while the part of it that the brokers lack fits a window, which is what they have
recently taken in two round trips plus a delay.

| Writes | Brokers | Delay | Smallest window |
|---|---|---|---|
| Bulk, until fetched | All but the slowest tenth | `towline.controller.bulk.delay.ms` | 128 KiB, or 1,000 records |
| Bulk and completions, until applied, as heartbeats report | The slowest stock broker, counted as at most twice as late as the next | `towline.controller.max.backlog.ms` | 20 records for each broker, at least 2,000 |
| The same | [The median Towline broker](slow-broker-pacing.md) | A tenth of that | The same, up to 10,000 |
| The same | All Towline brokers but the slowest tenth | `towline.controller.max.backlog.ms` | 100 records for each broker, from 2,000 to 100,000 |
| Normal, until fetched | All but the slowest tenth, or the slowest five if those are at most half | `towline.controller.max.backlog.ms` | 128 KiB |

Brokers that have stopped or are catching up do not count, and neither does a write after 2 s, so writes proceed whatever the brokers
do. Elections proceed 1,000 partitions at a time. Other requests are not divided, so on a slow link a small change waits for at least
one request's transfer: 1,000 reassignments are 134 KB for each broker, or about 28 KB compressed.

Batches from 512 bytes are compressed with zstd while every registered controller and broker is Towline. Stock reads them, so a
rollback still works. `towline.controller.compression.enable` forces either choice.

### Completions for slow brokers

81edb6ac let uncompressed completions pass without waiting for a bulk batch, which suited simulated brokers. Real stock brokers then got up to 640
small batches in a second, each a delta to apply. They now share the bulk batch while heartbeats show an apply delay of 100 ms or more. 98 stock
brokers, one cluster each:

| Completions | Duration, s | Probe on the last broker, p99, ms | On the median broker |
|---|---|---|---|
| In their own batches | 12.9; 11.3 | 1,073; 735 | 347; 346 |
| Always in the bulk batch | 11.3; 9.4 | 989; 971 | 286; 234 |

Four brokers of the first cluster ran a profiler. During its first rebalance the median machine was 70% busy and the busiest 90%, against 55% and 69% before.

### Two designs that gained nothing

- **Predicting each broker's queue from its rate.** Admission oscillates: a report is up to 2 s old, so a creation alternated between three batches
  in a second and none for two seconds. In a throwaway model of 98 brokers with random service times, the predictor gave 9.3 s at a longest delay of 1.5
  to 1.6 s, and the present rule 8.8 to 8.9 s at 1.6 to 2.1 s. That is the same trade-off, so it was not built.
- **A smallest window in proportion to the broker count.** With 300 stock brokers it gave 16.2 s, against 15.2 s without it. The guess was wrong:
  [the fan-out](../delivery/limited-link.md#receive-windows) set the pace there.
