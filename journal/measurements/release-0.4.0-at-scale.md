# Release 0.4.0 on separate machines

[where-time-goes.md](where-time-goes.md) has the questions and the breakdown of a rebalance.

## Method

`bench/fleet` with `fleet.properties`, and `warmup.seconds=12 steady.seconds=5 pause.seconds=2 poll.interval.ms=20 fault.broker.ids=0`. The last key turns off the check that no broker is fenced.
Five controllers had 4 cores each. One generator sent the moves and probes, and seven ran 301 producers at 50 records/s. All eight shared the first writes. Every machine also ran `bench/machine-sampler`.
Stock controllers had 10 ms of linger and 8 network threads, and stock brokers their defaults. Brokers had heaps of 3 GB.

These are virtual machines whose traffic passes through user-space tunnels that use their cores. Other guests took 3 to 18% of the median machine's time, and about 60% of the worst one's.
A rebalance of under 2.5 s has fewer than 100 probes, so its p99 is the slowest one. Every acknowledged record was read back and no send failed, except in the last zone failure below, which was not verified.

## 300 brokers beside stock

Each broker had its own machine with 2 cores, and was polled there every 5 ms. The build was 6cdf6b87. Each row is a new cluster, in the order of the runs, with its three rebalances. Times are in milliseconds.

| Controllers / brokers | Duration | Last broker, p99 | Acknowledged, p99 | Produce p99 | Steady: last broker, p99 | Creation and first write |
|---|---|---|---|---|---|---|
| Towline / Towline | 1,827, 1,914, 1,748 | 477, 699, 510 | 253, 278, 238 | 177, 187, 217 | 340 | 7,957 |
| Stock / stock | 10,834, 9,933, 9,445 | 6,111, 3,978, 4,244 | 273, 285, 271 | 1,092, 860, 697 | 509 | 49,792 |
| Towline / stock | 13,153, 12,026, 10,741 | 2,644, 2,490, 2,382 | 100, 56, 113 | 309, 162, 310 | 297 | 34,572 |
| Towline / Towline, `towline.controller.max.backlog.ms=3000` | 2,329, 4,383, 1,808 | 1,264, 1,656, 503 | 151, 106, 270 | 203, 116, 184 | 580 | 7,625 |
| Stock / stock | 16,831, 9,986, 9,877 | 9,135, 4,108, 4,054 | 374, 214, 405 | 1,032, 856, 475 | 549 | 35,341 |
| Towline / Towline | 2,003, 1,594, 1,242 | 848, 317, 240 | 91, 245, 90 | 134, 142, 117 | 280 | 6,036 |
| Towline / stock | 12,009, 12,203, 10,519 | 3,658, 6,198, 2,720 | 111, 88, 80 | 360, 655, 342 | 720 | 32,997 |
| 0.3.0 / 0.3.0 | 2,530, 1,932, 3,631 | 418, 594, 547 | 153, 125, 161 | 146, 140, 157 | 1,080 | 8,248 |
| Stock / stock | 10,213, 10,232, 8,234 | 5,128, 3,810, 3,070 | 321, 241, 253 | 1,070, 879, 664 | 900 | 48,402 |
| Towline / stock | 14,607, 10,623, 14,660 | 4,166, 5,676, 7,046 | 125, 106, 130 | 499, 544, 543 | 592 | 48,735 |
| Towline / stock, with compression | 13,095, 11,480, 10,849 | 2,643, 3,437, 2,684 | 74, 52, 73 | 298, 486, 370 | 320 | 40,299 |
| Towline / half of each | 17,096, 11,445, 11,575 | 5,435, 4,356, 3,131 | 82, 75, 80 | 242, 256, 167 | 340 | 52,524 |
| Towline / Towline | 1,530, 1,521, 1,367 | 395, 324, 299 | 298, 77, 81 | 196, 163, 186 | 300 | 7,817 |

[performance.md](../../docs/reference/performance.md) has the medians of the nine rebalances of each kind. Against the one cluster of 0.3.0, the duration is 1.6 times shorter, but the acknowledged and produce p99s are longer.
**With stock brokers, the last broker's p99 is only 1.1 times better than under stock,** where [0.3.0 had 2.0](release-0.3.0-at-scale.md) on other machines. The duration rose from 0.58 to 0.83 of stock's speed in exchange.

## Failures of 300 brokers

These ran one after another on the last of those clusters, once each. A zone had 100 brokers and the leading controller. Three generators had `request.timeout.ms=1000`, and four the default of 30 s.

| Failure | Longest produce latency | Produce p99 during the return, in windows of 3 s | Until 99% of the ISRs are full |
|---|---|---|---|
| A zone's power loss, for 15 s | 2.3 s | At most 96 ms, against 75 to 109 before | 8 s. Six were incomplete after 10 s, and seven before the failure |
| A zone's pause, for 18 s | 3.2 s with short timeouts. The others waited for the zone | At most 128 ms with short timeouts, against 110 before | Under 8 s |
| A zone's partition, and another broker's kill | 12.5 s with short timeouts, and 31 s without | At most 81 ms with short timeouts | About 21 s from the request to heal |
| Every controller and broker loses power | 32 s, of which 12 before the start | | 22 s, without an operator. Stock was not run |

The partition took effect about 6 s after its request and not on all machines at once, and the killed broker's partitions lacked their minimum ISR until it was back. So that row's times are upper bounds, and were not traced.
The killed broker was fenced after 0.2 s. The single zone's power loss kept the witnesses in memory, so its brokers did not have to compare their logs. The last row deleted them, as a reboot does.

## 1,008 brokers

Six brokers shared each of 168 machines with 8 cores, and were polled every 10 ms. There were 1.2 million partitions. Stock did not run.

| Cluster | Duration | Last broker, p99 | Acknowledged, p99 | Produce p99 | Creation and first write |
|---|---|---|---|---|---|
| 06c3cfa2 | 4,353, 8,104, 2,663 | 1,154, 5,250, 708 | 209, 210, 235 | 295, 374, 201 | 51,787 |
| That again, with a profiler in 35 nodes at first | 3,658, 10,080, 6,415 | 937, 6,928, 3,816 | 166, 187, 296 | 339, 209, 347 | |
| 306 brokers on 51 of those machines | 3,602, 4,766, 3,372 | 1,395, 1,491, 761 | 945, 569, 278 | 719, 573, 574 | 12,330 |
| 1f051b35, on other machines | 4,724, 4,886, 5,547 | 858, 713, 783 | 429, 277, 282 | 239, 226, 246 | 49,414 |

By the first row's medians, 1,008 brokers take 1.2 times as long as 306 and have 0.8 times their p99. By the second row's, the ratios are 1.8 and 2.7.
Sharing machines doubles the duration of 300 brokers, so that comparison flatters the larger cluster. Starved machines were suspected in the first cluster, and their brokers lagged for seconds.

An idle broker used 8.0% of a core and sent or received 354 packets a second. In a cluster of 18 with as many replicas each, those were 8.8% and 176, on one machine for 6 s, shortly after its start.

### A zone's power loss

| | 06c3cfa2 | 1f051b35 |
|---|---|---|
| Until the 400,000 leaderships have moved | 55 s | 25 s |
| Until the fences begin | 95 s | About 60 s, with a second change of controller |
| Longest produce latency | 51 s | Not fetched |
| Another broker's fence, after its kill | 0.75 s | Not run |
| The return | 107 of 336 brokers exited, and their ISRs stayed incomplete | The cluster was given back before it had ended |

The first run found [R-201](../bugs/replication/R-201-confirmations-saturate-controller.md), and the second has its fix. The controller thread needs 2 to 3 s for those leaderships [in process](../decisions/controller/zone-failures.md#in-process),
so most of the 25 s are unexplained. Polling `/metrics` twice a second also took up to half a core of the leader in the first run, since each poll inspects every changed topic.
