# Keeping the leader's link busy

## Problem

With 300 stock brokers, a rebalance took 13.5 s under 0.3.0 and 7.8 s under stock. The floor is the link: 2 GB, or 3.4 s on
[the model's link](../testing/stock-apply-model.md), plus 1.9 s for 160,000 packets, plus about 0.7 s for the last moves' first fetch. That is 6.0 s.
Two limits each fell to their minimum and stayed there.

- **The send budget** allowed what the link had recently carried in 8 to 24 ms. If a busy broker needs longer than that to receive a reply, the limit lowers the
  rate and the rate lowers the limit, down to four replies in flight, although the link is idle.
- **The window of unapplied writes** counted delivery as backlog, followed the slowest of all brokers, and had a minimum of one batch. Once that broker was 500 ms
  behind, each batch waited for the previous one's delivery and slowest application.

## The rules

| Rule | Why |
|---|---|
| A quarter of a round of replies may be in flight, up to 64 ms of the link | The queue then costs a share of a delay that the last broker has anyway. Short rounds, such as a relay's, keep the old limit |
| Bytes that are still being delivered do not count as unapplied | Delivery and application overlap |
| The slowest 1% of stock brokers, rounded down, do not pace | A maximum grows with the broker count, and a quantile does not. Below 100 brokers nothing changes |
| The smallest window of unapplied writes is 20 records for each broker | A stock broker's cost is that of its own replicas |
| Towline brokers have their own window: all but the slowest tenth, 50 ms | Behind relays, heartbeats are their only signal. In a mixed cluster they must not dilute the stock brokers' quantile |
| Direct fetchers do not pace if they are at most a tenth of the brokers | Otherwise one starting broker would pace a cluster with relays |
| Completions wait for the next bulk batch if the last one took 100 ms to deliver | Heartbeats show a slow link later than fetches do |

## Results

`bench/quorum-load bench/workloads/delivery-stock-brokers.properties`, 3 voters, five clusters at a time on 6 cores each of an otherwise idle machine.
**Each cell is one cluster:** creation until the last broker has it, s; three rebalances, s; the last broker's p99, ms.

| Variant | Slowdown 2.5, jitter 3 ms | Slowdown 1.5, jitter 6 ms |
|---|---|---|
| Stock | 30.9; 7.1, 6.2, 6.2; 1,271 | 14.1; 6.9, 5.9, 6.6; 1,979 |
| Before | 43.7; 7.5, 7.8, 7.2; 1,215 | Creation over 80 s |
| **The rules above** | 24.6; 5.8, 5.8, 6.1; 969 | 13.9; 5.8, 6.0, 6.1; 644 |
| With explicit rounds | 22.2; 7.8, 6.4, 6.1; 2,451 | 12.7; 5.5, 6.0, 6.0; 564 |
| Explicit rounds, the former send budget | | 20.9; 17.7, 6.4, 6.4; 2,029 |
| Explicit rounds, a smallest window of 2,000 records | 24.6; 6.7, 6.7, 6.0; 1,363 | |
| Explicit rounds, ignoring the slowest 10% | 21.7; 6.2, 6.0, 6.6; 1,231 | |
| Explicit rounds, compression | 24.6; 5.7, 5.4, 5.8; 2,564 | 15.9; 3.6, 4.5, 3.4; 2,092 |
| Explicit rounds, half of the brokers swapped | 25.5; 5.6, 7.1, 6.3; 1,802 | |

The link is now 90% busy, and the duration is at the floor. With compression the link is half idle, and the slow brokers' own work sets the pace and the p99.
A commit during a burst takes longer: 29 instead of 12 ms at the median, and 85 instead of 51 ms at p99, against stock's 452.

## Rejected

- **Explicit rounds** (18b7e803, as measured in e503348a). The window counted the bytes that the average broker lacked, so that the next batch committed one commit time before the
  round's end. In a deterministic model it never idled the link. Here it gained nothing over a window whose round trip includes the transfer, which already
  admits a second batch; that needs the completions' round trip samples removed, which had held it at one.
- **Releasing overtaken replies after 8 ms, with three times the smallest budget** (cb0da652). A creation still left the link 52% idle.

## Towline brokers behind relays

300 simulated brokers and 5 voters on 32 cores, links of 3,120 Mbit/s and 25 µs a packet without delay, one cluster each. The second had a contended host.

| Their window | One request in flight: durations; last broker p50, p99, ms | Eight in flight |
|---|---|---|
| **50 ms** | 986, 5,054, 779, 719; 61, 828 | 625, 1,084, 751, 723; 43, 358 |
| 500 ms | 1,351, 5,383, 1,091, 1,144; 145, 745 | 1,516, 1,132, 961, 876; 186, 498 |

The smaller window costs no time. No link is more than a quarter busy. The p99 misses its target of 100 ms, and commits alone had a p99 of 198 to 388 ms.
The second rebalance took 5 s with either window; neither that nor the commits' tail was profiled.
