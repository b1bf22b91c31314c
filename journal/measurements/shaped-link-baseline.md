# Metadata delivery on shaped links, before relays

`bench/quorum-load bench/workloads/delivery.properties OUT systems=SYSTEM phases=steady,sequential_burst steady.duration.s=4 burst.count=3 burst.min.probe.count=0`,
with the code of 779ca6f4 to 08a23230, on a virtual machine of 32 AMD EPYC cores. **Each row is one cluster without warm-up.** Except in the first row, three clusters
ran concurrently on separate cores, and the host was contended. Prefer the counts to the times.

## 300 brokers: 25,000 moves, one request in flight

| Controllers / brokers | Durations, s | Last broker p99, ms | Commit p99, ms | Leader's link busy | Packets; MiB for each | Real brokers: s; p99 |
|---|---|---|---|---|---|---|
| Towline / Towline | 9.2, 9.3 | 668 | 135 | 99.6% | 157,000 | 4.9; 372 |
| That with 8 requests in flight | 7.2, 9.6, 9.7 | 717 | 268 | 97% | 148,000; 487 | |
| First row with `link.packet.us=25` | 4.2, 4.6, 4.3 | 482 | 162 | 94% | 116,000; 478 | |
| Towline / half swapped | 15.5, 15.3, 15.7 | 933 | 121 | 99% | 203,000; 1,943 | |
| Towline / stock | 14.9, 15.3, 15.3 | 971 | 156 | 89% | 167,000; 1,959 | 13.5; 1,202 |
| Stock / stock | 14.4, 17.0 | Run ended by its timeout | | | | 7.8; 2,355 |

- **The leader's link is the limit, and packets outweigh bytes.** The roofline assumed 0.4 GB, or 2.0 GB uncompressed, which holds. It assumed 44,000 Fetch and AlterPartition
  packets, and gave 5.2 s, or 7.4 s with stock brokers. Stock brokers, whose heartbeats are negligible, cost nearly four times those packets.
- **Forty probes a second fill the link alone:** 88 to 99.7% in the steady phase. Delivering each one would take 40 × 300 × 3 packets a second, and the link has 20,000.
  That may be why the last real broker lags even without a rebalance; it was not checked there.
- 50 µs a packet is harsher than the real tunnels; 25 µs matches their duration with Towline brokers.
- **Towline's slowdown with real stock brokers does not show:** both quorums take about 15 s. Simulated stock brokers have no apply delay to pace by.

## 300 brokers: a silent rack and its return

| | Stock | Half swapped | Towline |
|---|---|---|---|
| Leaders moved; fenced, s | 15.2; 15.3 | 13.5; 13.5 | 4.0; 9.2 |
| Return, s; link busy | 17.6; 58% | 28.3; 100% | 21.5; 99% |
| Last broker p99 in the outage; the return, ms | 4,681; 6,975 | 4,071; 3,536 | 2,082; 2,131 |

## 1,000 Towline brokers: no rebalance has completed

Each run was ended after 110 to 170 s in total.

| Partitions; link; cores | Steady: last broker p50, ms | Suspicions without a fault | Generator, cores |
|---|---|---|---|
| 1.2 million; shaped; 32 (before 08a23230) | 2,138, with the link 99% busy | 392 | 2.6 |
| 1.2 million; unshaped; 32 (before 08a23230) | 881 | 366 | 1.5 |
| 120,000; shaped; 11 | Did not end | 973, and 20 brokers fenced | 6.1 during creation |
| 120,000; unshaped; 13 | 2,367 | 1,238 | 7.6 |

The roofline predicts saturation on the shaped link, since heartbeats alone need 125% of it. The unshaped runs are unexplained and were not profiled.
The last two probably lacked cores. In the first two the generator was mostly idle, and hundreds of permanent suspects probably saturated the controller thread.
