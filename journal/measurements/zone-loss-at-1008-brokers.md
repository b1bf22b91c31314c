# A zone's loss and return at 1,008 brokers

## Questions

One machine starves 51 real brokers, and simulated brokers have no replicas. So these need 168 machines of 8 cores, with six brokers each:

1. Where do the 25 s of a zone's failover go, and why did the controller change a second time?
2. Does the zone's return complete without an operator, and is every acknowledged record read back?
3. After the fixes, how long do the loss, the return, a rack's restart and a rebalance take?

## Method

Each run had a new cluster with 1.2 million partitions, five controllers of 8 cores, and seven generators with 43 Java producers each, at 50 records/s. The nodes were started by `bench/fleet-node`, and the generators were `bench/fleet`
with `phases= create.topics=false fault.broker.ids=107`. Zone `a` had 336 brokers, the leading controller and one more voter. Its return deleted the witnesses, as a reboot does.
Broker 107, of zone `b`, was killed 3 or 4 s into the failure and started 4 s later. Its partitions lacked their minimum ISR meanwhile, so the latencies leave them out.

The latencies are those of the generators with `request.timeout.ms=1000`, by a record's due time. The others had the default of 30 s, and waited that long for a paused leader.
`bench/zone-table` made the tables. The machines were virtual, and other guests took 6 to 15% of the brokers' time and up to 64% of a leader's. **The runs had different machines, and each ran once, so they show no gain or loss of a change.**

## Results

| | First run | Second run | Third run | Target |
|---|---|---|---|---|
| Commit | 4f091752 | f927f3228 | d9b009703 | |
| The zone | Paused, and lost power after 20 s | Paused, and lost power after 14 s | Lost power | |
| All its leaderships have moved | Not recorded | 6 to 8 s | 5 to 6 s | |
| It has left every ISR | 14 s | 14 s | 11 s | |
| Longest produce latency of the loss | 3.5 s | **7.7 s** | **6.0 s** | 5 s |
| Broker 107's fence, after its kill | 0.4 s | 0.5 s | 0.4 s | 2 s |
| Median broker serves, after the zone's start | 17 s | 16 s | 33 s | |
| 98% of the ISRs are full | 52 s | 41 s | 69 s | |
| All are full | About 180 s | 44 remained after 110 s | **89 s** | 20 s |
| Longest produce latency of the return | 5.6 s | 3.0 s | 6.4 s | |
| Further changes of the controller | 0 | **2** | 0 | 0 |
| Nodes that exited; operator's steps | 0; 0 | 0; 0 | 0; 0 | 0; 0 |
| Records read back, with none missing and no failed send | 2,001,915, of six generators | 3,061,311, of six generators | 1,451,901, of all seven | All |

One generator [missed the end](../bugs/testing/C-600-generator-misses-end-marker.md) of each of the first two runs, so its records were not checked. In the third, only three generators were producing when the power failed, and the others began within 14 s.
Of those three, two had the default timeout: one record waited 15.5 s, and no other over 10 s. An attempt before the first run ended in [U-800](../bugs/other/U-800-cache-from-another-processor.md).

### The third run

The zone started at second 21.

| Seconds | Epoch | Offset | Fenced | Led by a | Leaderless | Incomplete ISRs | Other than the preferred leader | Lag of the other racks: half / 90% / last | Produce, ms: p99 / longest |
|---|---|---|---|---|---|---|---|---|---|
| 1 | 3 | 1,243,328 | 0 | 399,994 | 0 | 110 | 0 | 46 / 110 / 112 | 5,736 / 5,839 |
| 2 | 3 | 1,298,188 | 1 | 347,660 | 0 | 54,969 | 52,334 | 14,978 / 25,688 / 47,561 | 4,631 / 5,392 |
| 3 | 3 | 1,367,401 | 1 | 278,571 | 0 | 124,182 | 121,423 | 21,345 / 28,485 / 43,437 | 3,882 / 5,431 |
| 4 | 3 | 1,448,994 | 2 | 199,630 | 0 | 205,774 | 200,364 | 21,333 / 31,522 / 99,596 | 3,382 / 5,303 |
| 5 | 3 | 1,570,071 | 3 | 84,531 | 0 | 323,277 | 316,658 | 25,467 / 48,706 / 117,362 | 2,599 / 4,357 |
| 6 | 3 | 1,654,803 | 3 | 0 | 0 | 408,009 | 401,189 | 19 / 35 / 178,271 | 1,678 / 3,537 |
| 8 | 3 | 2,025,819 | 3 | 0 | 0 | 779,025 | 401,189 | 36,000 / 57,600 / 136,809 | 811 / 2,553 |
| 10 | 3 | 2,400,226 | 3 | 0 | 0 | 1,153,432 | 401,189 | 43,200 / 57,601 / 129,603 | 305 / 731 |
| 12 | 3 | 2,447,148 | 337 | 0 | 0 | 1,200,018 | 401,189 | 1 / 1 / 1 | 197 / 669 |
| 21 | 3 | 2,451,088 | 336 | 0 | 0 | 1,200,018 | 401,165 | 0 / 4 / 4 | 1,181 / 2,186 |
| 30 | 3 | 2,483,052 | 318 | 0 | 0 | 1,169,302 | 401,029 | 8,904 / 12,587 / 14,964 | 147 / 834 |
| 40 | 3 | 2,902,078 | 209 | 32,533 | 0 | 784,315 | 368,352 | 7,538 / 11,984 / 140,533 | 3,282 / 6,371 |
| 50 | 3 | 3,119,184 | 177 | 100,820 | 0 | 635,828 | 299,917 | 1,555 / 1,576 / 1,583 | 612 / 3,510 |
| 60 | 3 | 3,280,581 | 146 | 154,858 | 0 | 528,742 | 245,775 | 1,091 / 2,544 / 31,446 | 468 / 3,646 |
| 70 | 3 | 3,536,904 | 79 | 198,560 | 0 | 316,567 | 201,933 | 6,472 / 10,342 / 15,256 | 266 / 1,526 |
| 80 | 3 | 3,853,048 | 16 | 265,400 | 0 | 68,024 | 134,609 | 2,732 / 3,192 / 5,504 | 231 / 1,531 |
| 90 | 3 | 3,952,936 | 5 | 315,089 | 0 | 17,940 | 84,905 | 881 / 881 / 1,769 | 149 / 594 |
| 100 | 3 | 3,996,612 | 0 | 342,068 | 0 | 1,472 | 57,926 | 1,125 / 2,226 / 2,861 | 123 / 755 |
| 110 | 3 | 4,016,524 | 0 | 359,969 | 0 | 0 | 40,026 | 425 / 438 / 875 | 124 / 253 |

### A rack's restart

After the second run's return, all 336 brokers of rack `b` got SIGTERM. Each had the controller's confirmation, and exited after 13 to 15 s. Each machine then started its brokers again.
`safe-to-stop` was not awaited, since 44 ISRs were incomplete. The controller changed once. Two ISRs were incomplete when the run ended, 110 s after the signal. The rack's restart was not repeated with the fix of that change.

| Seconds | Epoch | Offset | Fenced | Led by b | Leaderless | Incomplete ISRs | Other than the preferred leader | Lag of the other racks: half / 90% / last | Produce, ms: p99 / longest |
|---|---|---|---|---|---|---|---|---|---|
| 0 | 5 | 4,476,844 | 0 | 404,031 | 0 | 44 | 7,923 | 143 / 143 / 181 | 109 / 214 |
| 2 | 5 | 4,779,422 | 0 | 102,365 | 0 | 301,369 | 304,680 | 111,838 / 158,774 / 270,776 | 1,947 / 5,450 |
| 4 | 5 | 4,893,129 | 0 | 0 | 0 | 414,577 | 403,399 | 7,290 / 124,527 / 247,280 | 2,780 / 4,393 |
| 6 | 6 | 4,987,928 | 0 | 0 | 0 | 508,188 | 402,953 | 3,907 / 3,907 / 121,909 | 1,424 / 3,260 |
| 8 | 6 | 5,152,045 | 0 | 0 | 0 | 672,286 | 402,953 | 28,803 / 36,003 / 93,614 | 389 / 1,239 |
| 12 | 6 | 5,679,833 | 0 | 0 | 0 | 1,200,026 | 402,953 | 0 / 0 / 56,160 | 461 / 1,921 |
| 14 | 6 | 5,680,340 | 336 | 0 | 0 | 1,200,026 | 402,923 | 0 / 0 / 23 | 405 / 823 |
| 25 | 6 | 5,823,553 | 253 | 144 | 0 | 1,060,517 | 401,063 | 8,468 / 11,282 / 14,103 | 221 / 532 |
| 30 | 6 | 6,007,592 | 110 | 480 | 0 | 878,149 | 400,685 | 8,465 / 13,807 / 18,357 | 278 / 900 |
| 40 | 6 | 6,450,525 | 25 | 13,147 | 0 | 449,609 | 387,806 | 8,469 / 11,471 / 14,298 | 205 / 704 |
| 50 | 6 | 6,885,460 | 4 | 16,835 | 0 | 21,288 | 383,387 | 2,413 / 3,142 / 3,684 | 188 / 547 |
| 60 | 6 | 7,088,725 | 2 | 205,414 | 0 | 7,419 | 194,622 | 911 / 5,950 / 6,654 | 189 / 1,075 |
| 70 | 6 | 7,198,805 | 0 | 308,145 | 0 | 92 | 91,891 | 555 / 1,564 / 1,564 | 124 / 412 |

## Where the time goes

| Interval | What limits it | Measurement |
|---|---|---|
| The first 1.2 to 2.3 s | The election, and 600 ms of silence after it | The second run's new leader lost 48% of its time to other guests |
| The loss | The controller thread | It is 72 to 96% busy for 1.2 million records, at 6 to 9 us each. The brokers are about half idle, and 90% of them lag by under 60,000 records |
| Producers' waits | The same thread. The last leadership moves after 5 to 8 s | |
| A broker's start | Six brokers saturate a machine | At the median, 7 s to open the directory, 4 to 5 s for its snapshot, and 5 s to catch up. The machines are 2 to 19% idle, and a third of their time is compilation |
| The third run's start | [Snapshot downloads](../bugs/quorum/Q-801-returning-zone-downloads-snapshots.md) | 279 brokers fetched a snapshot of 1.2 million partitions, which took up to 50 s. In the other runs, nearly all replayed the log |
| ISR expansions | The controller thread, and late brokers | 45,000 a second in the first run, at 20 us each. With [sorted rejoins](../decisions/controller/zone-return.md), 60,000 to 80,000 in the second, apart from its two elections |
| The last ISRs | Starved machines | In the first run, 12 brokers synced in 60 to 330 ms against 5, so their leaders kept them out. In the second, one machine's brokers needed 63 s to start |
| The first 2 s of a rack's stop | Delivery | The controller wrote 300,000 records, and the median broker lagged by 112,000. Producers waited up to 5.5 s. That was not traced |

In the first run's loss, the controller thread's samples were mostly lookups and repeated decoding of partitions. In its return, the ISR changes themselves had 25%, a second lookup of their partitions 16%, the failure detector's scans 13% and heartbeats 13%.

**The 25 s of release 0.4.0 did not recur.** Its controllers had 4 cores. Its second change of controller probably was [Q-800](../bugs/quorum/Q-800-load-causes-slow-link-handover.md), which caused all three changes of the second run.
The third run has that fix and no change, but the first had none without it.

A [later run](zone-partition-at-1008-brokers.md) had a network partition, groups and transactions.
