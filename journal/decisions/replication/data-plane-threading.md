# Threads, locks and wake-ups in the data plane

## Problem

The traffic is one 200-byte record per request, on 1,200 to 7,000 replicas per broker, with
replication between all pairs of 300 brokers. The work per record is a few microseconds; a hand-off
between threads or a scan of a session costs more than that.

## Roofline

With three replicas and one consumer, a record that shares nothing with another takes four round
trips (produce, two follower fetches, one consumer fetch) and three syncs. The brokers' side of that
is 12 socket calls, about 7 wake-ups and 3 `fdatasync` calls. So at low rates the kernel sets the
cost, and only batching lowers it. At high rates all but the produce round trip are shared.

## Options

| Design | Verdict |
|---|---|
| One thread owns all replicas | Not built. Deterministic, but two hand-offs per request and one core at most |
| One lock for all replicas | Not built. A metadata change of 7,000 replicas would stop every event loop |
| A lock per replica, work on the connection's event loop | Chosen. The simulator runs the same classes on one thread |

A replica tells the sessions that watch it about a change through a leaf lock, and one task serves
all changes that arrive before it runs. Timers are never cancelled (`DeadlineTimer`), so a request
that ends early costs no timer operation. A follower is not woken for a new high watermark alone,
which would double the replication round trips; `needsOneRoundTripPerFollowerForARecord` checks it.

## Measurements

`bench/data-load data-small`, 3 brokers that each see 4 processors, CPU time of all three per record.
The machine had a load average of 50 to 70 on 32 cores, so the variants ran at the same time, once
each, and the latencies say little. Load also raises batching, which lowers CPU time per record.

| Variant | 5,000 records/s | p50 | 20,000 records/s | p50 |
|---|---|---|---|---|
| Two event loops, commits back to back | 380 µs | 5.7 ms | 120 µs | 40 ms |
| Two event loops, 2 ms between commits (default) | 294 µs | 8.9 ms | 110 µs | 48 ms |
| One event loop, 2 ms between commits | 232 µs | 9.8 ms | 88 µs | 96 ms |

- The commit interval alone saves 23% at the low rate, for 2 to 3 ms of median latency. It paces
  replication too, since a follower fetches only after its sync. An idle log still syncs at once.
- One event loop saves another 21%, but halves the highest rate. `towline.network.threads=1` is
  worth setting on a lightly loaded broker. Moving connections between loops by load was not built.
- At 30,000 records/s the profile is flat: `sendto` 15%, `epoll` 7%, `fdatasync` 5%, `recvfrom` 4%,
  and cache misses on per-partition state for most of the rest. No Java method is above 5%.

## The generator against the Java producer

40 producers at 50 records/s, at the same time on two clusters: 710 µs per record and p50 7.9 ms
with the Java producer, 655 µs and 6.6 ms with the generator's. Three generators with 13,334
producers each held 40,002 connections to 4 brokers at 20,000 records/s in all, with no violation
and about 490 MiB resident per broker.

The first run against stock failed its order check. A new stock leader refused a producer's first
batch, accepted the second as the first of an unknown producer, and then refused the retry. The
benchmark now waits until every leader answers. Towline remembers refused first batches
(`RefusedFirstBatches`), so the second is refused too.

## Beside stock on a loaded machine

One run each, unpinned, one controller, three brokers on one disk, load average 20 to 45.

| Figure | Stock 4.4.0 | Towline |
|---|---|---|
| 7,000 replicas: idle CPU per broker, 75 s after the load | 22.6% | 2.0% |
| The same: RSS per broker, MiB | 1,429 | 318 |
| The same at 5,000 records/s: restart after `kill -9` until in sync, s | 89 | 6.4 |
| The same: longest produce latency around the kill, s | at least 12 | 0.8 |
| Large batches: produce, MiB/s | 799 | 355 |
| Large batches: read back, MiB/s | 996 | 778 |

- Stock did not hold 5,000 records/s on 7,000 replicas even before the kill, so its two figures under
  that load include a backlog.
- An idle window 2 s after the load showed 24% for Towline. It probably held the first checkpoint, so
  the benchmark now waits.
- Towline's 355 MiB/s is 1,065 MiB/s of synced writes to the one disk; stock writes to the page cache.
  The disk's own rate was not measured in that run.
- Reading back misses stock's rate. A cold read is checked against its CRC and copied through the
  heap, where stock uses `sendfile`. That path was not profiled, and `sendfile` was not tried.

## The rules as built

Typical traffic is small requests on many connections, so the cost per request, per connection and per idle partition
decides. A few event loops own the connections; there is no thread per peer or partition. Replication uses stock's Fetch
sessions, woken by changed partitions only. A follower with a new partition ends its long poll by sending another request behind it. One group-committed write-ahead log per data directory makes `acks=all`
durable with one `fdatasync` for all partitions ([storage.md](../../../docs/design/storage.md)).

An accepted connection moves between three groups of event loops: `network` for a client's small requests, `bulk` for its large ones, and
`cluster` for heartbeats and replication. The codecs reserve memory before they allocate, from one budget for each node ([limits.md](../../../docs/reference/limits.md#memory)).

- The leader syncs while its followers fetch. A follower fetches again only after its own sync, so its fetch offset is its acknowledgement.
- Consumers read below the high watermark: the lowest durable offset in the in-sync replica set (ISR).

When the ISR has exactly the minimum size, an acknowledgement also waits until the followers have received the new high watermark. This costs one round trip, and keeps the record fetchable if the leader fails next.

### Followers

A broker has one connection and one fetch session for each leader that it follows. Requests and responses list only the partitions that changed, so an idle partition costs nothing.
A stock follower can have up to 64 sessions, one for each of its `num.replica.fetchers`. With a stock leader, a new partition waits for the current poll, up to `replica.fetch.wait.max.ms`.

| Event | What happens |
|---|---|
| A follower lags by more than `replica.lag.time.max.ms` (30 s) | The leader asks the controller to remove it from the ISR |
| A follower stalls, or is much slower than the others | The leader [removes it sooner](../../../docs/operations/slow-brokers.md), if the ISR keeps its minimum size |
| A follower's broker exits or loses its lease | The controller removes it |
| A follower reaches the high watermark, and its broker is unfenced and not slow | The leader asks the controller to add it |
| The leader changes | Followers start on the new leader within a few milliseconds of seeing the change. Clients get its address with their error, and a batch that reaches it early waits up to 100 ms for the election |
| A follower's log differs from the leader's | It truncates to the end of the last leader epoch that they share, and logs one line |
