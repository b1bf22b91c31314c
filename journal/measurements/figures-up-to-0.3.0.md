# Figures up to release 0.3.0

These describe the commits that they name. [performance.md](../../docs/reference/performance.md) has the current figures. Times are in milliseconds, as median (range).

Stock has the best tuning found. Its controllers have 10 ms of linger and 8 network threads. Its brokers have 4 I/O threads, 2 network threads,
`replica.fetch.backoff.ms=100` and compiler threads at nice 10, as Towline's are. Its heaps are 3 GB, pre-touched.

## Real brokers on separate machines

5 controllers of 4 cores and 98 brokers of 3 cores in 3 racks, each on its own AMD EPYC virtual machine, at commit 05c28719. There are
39,600 partitions with 3 replicas, and 200 Java producers at 50 records/s. A rebalance is 25,000 moves, or 50,000 metadata records. Each
column has three new clusters and the first two rebalances of each.

Traffic passes through user-space tunnels that use the machines' own cores and have a round trip of 2 to 3 ms. Processor speeds differ by up
to a factor of 2 between machines, and vary between runs.

| Controllers / brokers | Stock / stock | Towline / stock | Ratio | Towline / Towline | Ratio |
|---|---|---|---|---|---|
| **Rebalance: probe on the last broker, p99** | 3,490 (1,920–5,805) | **1,207** (855–1,539) | 2.9 | **111** (79–140) | 31 |
| **Rebalance: duration** | 8,984 (7,735–13,437) | 10,095 (8,695–12,882) | **0.89** | 1,410 (1,172–1,577) | 6.4 |
| Rebalance: probe acknowledged, p99 | 215 (158–570) | 49 (41–60) | 4.4 | 78 (38–94) | 2.8 |
| Rebalance: leader change until a write, p99 | 3,219 (2,192–3,952) | 1,121 (927–2,052) | 2.9 | 91 (74–130) | 35 |
| Rebalance: produce p99 | 2,168 (647–3,189) | 509 (436–533) | 4.3 | 124 (94–189) | 17 |
| Steady: probe on the last broker, p99 | 142 (115–162) | 88 (70–99) | 1.6 | 57 (47–72) | 2.5 |
| Steady: produce p99 | 37 (36–43) | 36 (35–38) | 1.0 | 33 (27–36) | 1.1 |
| Create all partitions and write to each | 15,511 (14,542–15,574) | 18,139 (17,437–18,376) | **0.86** | 4,289 (3,782–4,376) | 3.6 |

**With stock brokers, large changes took longer than under stock controllers at that commit.** On 300 stock brokers, today's admission takes about as long as stock,
11.5 against 13.0 s, with a last-broker p99 of 3.0 against 6.3 s. Those are medians of four and three rebalances of [one cluster on busy machines](../../journal/decisions/delivery/busy-link.md#real-stock-brokers).
The first Towline cluster was stopped before its records had been read back; in the other eight, every acknowledged record was.

```sh
bench/fleet bench/workloads/fleet.properties out bootstrap.servers=HOST:9092 broker.count=98 warmup.seconds=12 steady.seconds=5 pause.seconds=3
```

### Controller links at 333 Mbit/s

That is 1 Gbit/s for 300 brokers. Machines of the same size with Towline brokers, in three clusters of one rebalance each.

| Figure | 51e5617 | 5ca970d4 | Ratio |
|---|---|---|---|
| Duration | 17,491 (17,466–17,505) | 3,943 (3,936–3,975) | 4.4 |
| Probe on the last broker, p99 | 849 (826–936) | 203 (196–245) | 4.2 |

### Full size

300 brokers of 3 cores and 120,000 partitions, at commit 9b2c3f67, one cluster each. Brokers were polled every 30 ms. No broker was fenced, and every
acknowledged record was read back.

| Controllers / brokers | Records/s | Rebalance | Probe on the last broker, p99 | Acknowledged, p99 | Produce p99 | Creation |
|---|---|---|---|---|---|---|
| Stock / stock | 30,000 | 10,947 | 1,230 | 989 | 91 | 23,921 |
| Towline / stock | 30,000 | **15,161** | **1,308** | 45 | 73 | **42,131** |
| Towline / Towline | 30,000 | 5,243 | 324 | 223 | 37 | 11,385 |
| Towline / Towline | 2,000,000 | 5,081; 4,823 | 485; 338 | 314; 222 | 96 | |

The last row has 40,000 producers with 10 records to a request. Its produce p99 is the median of 50 generators, over 60 s that include both rebalances.

**At this size the gain is much smaller, and with stock brokers there is none in propagation.** The leader's sending sets the pace. One
[cause](../../journal/decisions/delivery/limited-link.md#receive-windows) was removed in 3f6c45bf, which has not run at this size.

## Transactions

Three brokers of 4 cores, a controller and the clients, each on its own virtual machine, at commit 7ae25ec1. Each Java producer runs
back-to-back transactions of version 2, with one record for each of 4 of 48 partitions. The latency is that of a whole transaction. Warm
clusters on the same machines took turns, for three runs of 9 s each, and every record was read back. Only Towline syncs its writes.

| Producers | Figure | Stock, defaults | Stock A | Stock B | Towline | Ratio to the best |
|---|---|---|---|---|---|---|
| 64 | Commits/s | 419 (365–452) | 354 (344–414) | 253 (244–295) | 1,431 (1,174–1,578) | 3.4 |
| | p99 | 306 (297–331) | 303 (271–343) | 377 (326–378) | 71 (57–82) | 4.3 |
| 8 | Commits/s | 98 (82–103) | 164 (95–176) | 182 (116–188) | 214 (213–242) | **1.2** |
| | p99 | 118 (104–147) | 77 (70–152) | 69 (66–120) | 49 (42–52) | **1.4** |
| 1 | Commits/s | 10 (8–10) | 26 (14–26) | 21 (16–21) | 39 (30–40) | **1.5** |
| | p99 | 272 (264–276) | 95 (56–109) | 198 (186–201) | 35 (34–53) | 2.7 |

A has `add.partitions.to.txn.retry.backoff.ms=1`, 4 I/O threads and 2 network threads. B has 2 ms and `num.replica.fetchers=4`. The producers of both
have `retry.backoff.ms=5`. **With few producers, Towline does not reach twice the rate of tuned stock:** the protocol needs
[6.5 round trips in sequence](../../journal/decisions/coordinators/transaction-coordinator.md#separate-machines).

```sh
bench/transaction-load HOST:9092 64 9 4 retry.backoff.ms=5
```

## Swapping a broker

One of three brokers of 4 cores has 1,200 replicas, under 5,000 idempotent records/s that are spread over all of them. The other two are stock and the
controller is Towline, each on its own virtual machine, at commit 7ae25ec1. The broker stops cleanly, its files are evicted from the page cache, and
it starts again. These are **seconds** from that start until it is in all 1,200 ISRs, in three alternating runs. Stock's shutdown adds 2 to 4 s.

| Data on the broker | Stock restarts | Swap to Towline | Ratio | Of that, the conversion | Back to stock |
|---|---|---|---|---|---|
| 0.9 GB | 6.9 (6.6–8.0) | 3.2 (3.2–3.5) | 2.1 | 1.5 (1.3–1.7) | 17 (17–21) |
| 17 GB | 8.6 (7.1–9.4) | 4.1 (4.0–4.4) | 2.1 | 2.2 (2.2–2.3) | 48 (44–50) |

Here stock has a class-data archive, no pre-touched heap, 8 recovery threads, `replica.fetch.backoff.ms=100` and a heartbeat every 500 ms. Towline has
its start-up cache. The conversion reads stock's indexes, which are at most 0.5% of the data by default, so a much larger broker can take longer than
stock's restart. A replica that has to truncate a transaction marker reads its whole log first.

```sh
bench/restart-time bin/towline HOST:9093 101 START_TIME
```

### A whole cluster

The commands of [swap.md](../../docs/operations/swap.md) replaced 3 controllers and 30 brokers of stock 4.4.0, and rolled one broker back, at commit 21397c3e. Each node was a
virtual machine of one core, and each broker had about 85 replicas. The load was 3,000 idempotent records/s, two groups and 12 transactional producers.

| Step, from its safety check until in sync | Seconds |
|---|---|
| Replace a controller | 8 |
| Replace a broker | 16 (11–49) |
| All 30 brokers | 615 |
| Roll a broker back | 29 |

Every command succeeded. Afterwards 500,000 older records, 2,792,220 idempotent ones and 1,243 transactions of 31 partitions were each read once, and no aborted
record. Nine runs of `transaction-load` beside them passed their own check.

```sh
scripts/fault-harness traffic HOST:9092 STOP_FILE --partitions 30
```

## Simulated brokers on one machine

These find regressions in the controller. Five voters on 14 cores and the generator on 18, commit 05c28719, three alternating runs. Simulated brokers
apply nothing and count as stock, so batches are not compressed. The host was contended, most in the first runs of stock and of the previous release,
51e5617. [The journal](../../journal/decisions/delivery/uncompressed-bursts.md#repeated-at-05c28719) has the command, each run and the floors.

| Figure | Stock | 51e5617 | Towline | Ratio to stock |
|---|---|---|---|---|
| **1,000 brokers, 1.2 million partitions:** burst of 50,000 records | 2,216 (2,123–3,255) | 582 (545–785) | 807 (716–933) | 2.7 |
| Probe on the last broker during it, p99 | 1,648 (1,217–2,202) | 144 (102–148) | 79 (72–123) | 21 |
| Probe p99 while a zone is fenced and returns | Not run | 2,623 (2,333–2,875) | 3,809 (3,226–3,828) | |
| **300 brokers, 120,000 partitions:** burst of 50,000 records | Not run | 355 (338–1,200) | 429 (414–497) | |
| Probe on the last broker during it, p99 | Not run | 108 (50–213) | 60 (55–82) | |

The last two rows use the yardstick, the unmodified generator from which `bench/quorum-load` derives. **Bursts take 21% and 39% longer than at 51e5617**
with 300 and 1,000 brokers, and the zone's p99 is 45% higher. The targets with 1,000 brokers, a burst ratio of 4 and a zone p99 of 850 ms, are missed.

On an uncontended host, the medians of Towline's column were 544, 67, 3,119, 279 and 39. Neither stock nor 51e5617 ran there, so these give no ratio.

## Cost of the fixes in 0.3.0

One machine with 32 cores and three alternating runs, without stock. Nothing was tuned.

| Figure | 0.2.0 (6cf777d1) | 8e3d3350 |
|---|---|---|
| Burst of 50,000 records on 300 simulated brokers | 365 (328–507) | 400 (348–422) |
| Probe on the last broker during it, p99 | 42 (40–77) | 59 (44–61) |
| `acks=all` produce at 40,000 requests a second, p99 | 21.8 (20.9–21.8) | 21.0 (20.3–24.4) |

```sh
bench/quorum-load bench/workloads/hollowmere.properties OUTPUT systems=towline phases=warmup,burst
bench/data-load bench/workloads/data-small.properties OUTPUT systems=towline repetitions=1 producer.counts=800 warmup.seconds=15
```

## Beside heavy clients

A producer's p99 under each load, divided by its quiet p99 of 4 to 17 ms. 32 cores, one disk, commit adf1333e, medians of [three runs](../../journal/decisions/platform/heavy-clients.md).
The target is 2.

| Load | Ratio |
|---|---|
| 3,000 unread fetches | **2.8** |
| 45 MB/s of 900 KB records; oversized DescribeConfigs | **2.2**; **2.2** |
| 19,000 new producers a second | 2.0 |
| The other five, such as deleting 10,000 partitions | 0.7 to 1.5 |

```sh
taskset -c 22-31 bench/overload bench/workloads/overload-defaults.properties OUTPUT 'broker.cpus=0-5;6-11;12-17' controller.cpus=18-21
```

In a [2-hour soak](../../journal/decisions/platform/memory-accounting.md#soak), mean live heap went from 82 to 78 MiB on brokers and stayed at 12 MiB on controllers.
