# Towline 0.3.0 (3a880973) beside stock 4.4.0

These figures size the targets. Machines are shared and noisy: judge only by ratios from alternating runs. Times are in milliseconds, as
median (range). Stock controllers had 10 ms of linger and 8 network threads. Stock brokers had their defaults and 3 GB heaps.

## 300 real brokers on separate machines

A generator with stock's Java client ran on 309 virtual machines: 5 controllers of 4 cores, 300 brokers of 2 cores in 3 zones, 120,000 partitions, and 300 Java
producers at 50 records/s. A rebalance is 25,000 moves. Each broker was polled on its own machine every 5 ms. **Each column is one cluster and its first
three rebalances.** Traffic passes through user-space tunnels that use the machines' cores, with a round trip of about 2 ms. Processors differ by up to a factor of 2.

| Controllers / brokers | Stock / stock | Towline / stock | Towline / Towline | That with `towline.controller.suspicion.timeout.ms=0` |
|---|---|---|---|---|
| **Rebalance: probe on the last broker, p99** | 2,355 (2,127-4,034) | 1,202 (1,045-1,852) | 372 (321-471) | 418 (295-510) |
| **Rebalance: duration** | 7,762 (7,609-12,077) | **13,452** (12,567-17,848) | 4,864 (4,193-5,011) | 2,705 (2,036-2,713) |
| Rebalance: probe on the median broker, p99 | 346 (290-462) | 452 (413-467) | 269 (176-289) | 74 (74-98) |
| Rebalance: probe acknowledged, p99 | 306 (249-342) | 66 (65-79) | **328** (227-393) | 110 (94-113) |
| Rebalance: produce p99 | 614 (593-853) | 272 (238-382) | 91 (81-106) | 288 (278-342) |
| Steady: probe on the last broker, p99 | 331 | 332 | 160 | 382 |
| Steady: produce p99 | 125 | 256 | 87 | 1,702 |
| Create all partitions: acknowledged | 7,907 | **38,572** | 5,818 | 4,860 |
| The same, until each has 10 KB from one generator | 79,639 | 89,261 | 43,505 | 51,637 |

The last column's worse tails, also in the steady phase, are unexplained. Suspicion is off there, and the generators were busy.

A zone, with 100 brokers and two controllers, then lost power and its unsynced writes, and was started again 40 s later. It had Towline's leading
controller, but not stock's. One run each.

| | Stock / stock | Towline / Towline |
|---|---|---|
| Outage: produce p99; longest | 13,431; 22,521 | 2,048; 4,733 |
| The 43 s after the start: produce p99; longest | 1,335; 4,178 | **1,367; 4,189** |
| Start until all ISRs are full | 43,000 | 18,000 |
| Start until all leaders are the preferred ones | 65,000, by its 5-minute timer | 35,000 |
| Acknowledged records; missing | 2,848,349; 0 | 3,184,214; 0 |

Towline's return includes moving the leaderships back. Stock did that later, with a longest produce latency of 8,149.

## 18 real brokers on one machine

The same generator with 3,600 partitions and 3,000 moves, on 32 idle cores: three clusters of each kind, alternating, and three rebalances of each. The duration is polled every 250 ms.

| Controllers / brokers | Stock / stock | 0.3.0 / stock | 0.2.0 / 0.2.0 | 0.3.0 / 0.3.0 |
|---|---|---|---|---|
| Probe on the last broker, p99 | 2,818 (2,303-7,075) | 2,249 (1,905-5,534) | 105 (98-614) | 163 (101-454) |
| Duration | 3,943 (3,276-10,007) | 3,952 (3,437-8,641) | 449 (387-1,374) | 728 (424-1,270) |
| Produce p99 | 3,037 (2,510-6,389) | 2,538 (2,029-4,664) | 170 (126-939) | 294 (174-582) |

The second and third rebalances of a cluster are slower in 0.3.0 than in 0.2.0. The first, on cold code, is the worst in both.

## 1,000 simulated brokers on one machine

The external load generator from which `bench/quorum-load` derives, with `tenfold.properties`; 32 idle cores, three alternating runs. Its brokers count as stock.

| Figure | 0df05e5 (first version) | 0.3.0 |
|---|---|---|
| Burst: probe propagation p99 | 63 (44-74) | 71 (61-101) |
| Burst: visible | 1,100 (1,019-1,202) | 526 (501-624) |
| Create 1.2 million partitions | 16,804 (15,837-17,807) | 10,178 (9,836-10,243) |

## Large batches

`bench/data-load bench/workloads/data-large.properties` with a 5 s step: three brokers on one disk of an idle machine, three runs. Stock, which does not
sync, took 532 (323-655) MiB/s, and Towline **160** (155-167).

An external data path benchmark gave these ratios to tuned stock, as medians of three alternating runs with 12 cores for the brokers. Other tests used other cores.

| 256 KB batches | 1 MB, one partition | 16 KB, 1,000 partitions | Default Java producer | Cached reads | Compaction | OffsetFetch | ListGroups |
|---|---|---|---|---|---|---|---|
| 0.58 | 0.79 | 0.81 | 1.35 | 0.36 | 0.28 | 0.13 | 0.40 |
