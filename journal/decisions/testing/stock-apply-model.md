# Simulated stock brokers take time to receive and to apply

With 300 real stock brokers, a rebalance took 13.5 s under Towline 0.3.0 and 7.8 s under stock, and a creation was acknowledged after 38 and 8 s.
In `quorum-load` both quorums took 15 s, so a fix could not be tested. `delivery-stock-brokers.properties` adds two delays.

| Part | Model | Source |
|---|---|---|
| Loader | One delta for the whole backlog. The image is visible after the replay; heartbeats report the offset after the replicas | Stock's source |
| CPU time | 6 µs a record, 8 ms for a delta with a local change, 2 ms to open or delete a log | Fitted to six real brokers: 0.3, 0.6, 0.9 and 1.5 s with 0, 25, 83 and 250 replaced replicas |
| Wall time | That times `broker.apply.slowdown`, a log-normal factor of the machine (σ 0.35) and one of the delta (σ 0.5) | Assumed. Real processors differed by a factor of 2 |
| Pauses | One in 10 s, log-normal with a median of 20 ms (σ 1) | Chosen for the steady p99 of 330 ms |
| A move | Completes when both brokers have applied it and the fetcher's 500 ms poll has ended | Stock's source |
| Network | Each request, and each 100 KiB of a reply, waits 2 ms plus a log-normal `link.jitter.ms` | The kernel had no `netem`, so the generator waits. The jitter is assumed |

## Calibration

Towline before [the change](../delivery/busy-link.md), one cluster each. Rows with * ran on four cores of an overloaded machine.

| Slowdown; jitter, ms | Creation acknowledged, s | Rebalances, s | Last broker p99, ms | Stock: the same three |
|---|---|---|---|---|
| Real brokers | 38.6 | 12.6 to 17.8 | 1,202 | 7.9; 7.6 to 12.1; 2,355 |
| 1.5; 3 * | 22.7 | 10.0, 6.0 | 1,035 | 16.4; 18.6, 9.3; 1,598 |
| 2.5; 3 | 42.8 | 7.5, 7.8, 7.2 | 1,215 | 12.8; 7.1, 6.2, 6.2; 1,271 |
| 1.5; 6 | Over 80 | Not reached | | 12.9; 6.9, 5.9, 6.6; 1,979 |

- **The apply delay reproduces the creation and the p99, but only a 20% slower rebalance.** It was the wrong guess that pacing alone explained the 13.5 s.
- **Slow receivers make the send budget collapse**, between a jitter of 3 and 6 ms. The real figures support that cause: the median broker's p99 was 452 ms
  while commits took 66 ms, which fits a continuous round of 540 ms on an empty link, and not a round of 250 ms followed by a pause.
- No row matches all real figures, and the two causes were not separated on real brokers. The workload's default, 2 and 4 ms, lies between the last two rows.
- The link is 4,800 Mbit/s and 12 µs a packet. With 3,120 and 25, stock took 11 to 13 s: the 390 MB/s of real links already include their packets' cost.
- The last broker's p99 of three rebalances depends on single pauses, and varies by a factor of 2 between equal runs.
