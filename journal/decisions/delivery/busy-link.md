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
| While stock brokers lag behind bulk writes, a round of replies takes a third of their delay, up to 1 ms for each and 300 ms in all, and two batches may be undelivered | Each reply costs the leader packets, whatever its size. See [real brokers](#real-stock-brokers) |
| Every stock broker paces, with the longest delay capped at twice the next | Ignoring the slowest 1% raised the p99 on real brokers |
| The smallest window of unapplied writes is 20 records for each broker | A stock broker's cost is that of its own replicas |
| Towline brokers have [their own windows](../controller/slow-broker-pacing.md). The runs below had one: all but the slowest tenth, 50 ms | Behind relays, heartbeats are their only signal. In a mixed cluster they must not dilute the stock brokers' quantile |
| Direct fetchers do not pace if they are at most a tenth of the brokers | Otherwise one starting broker would pace a cluster with relays |
| Completions wait for the next bulk batch if the last one took 100 ms to deliver | Heartbeats show a slow link later than fetches do |

## Real stock brokers

One cluster of 309 virtual machines, laid out as in [the relays' run](../../measurements/relays-at-300-brokers.md). The 300 stock brokers and the producers kept running while the controllers
were replaced. Each figure is one rebalance of 25,000 moves. **Steal time was 2 to 11% on the median broker, 19 to 36% at the 90th percentile and 49 to 63% on the worst**, which was usually the last broker.
Traffic passes through user-space tunnels. All 16,273,600 acknowledged records were read back, and no send failed.

| Controllers, in the order of their first run | Duration, s | Last broker's p99, s | Leader: MB/s; 1,000 packets/s; steal, % |
|---|---|---|---|
| Stock | 14.9, 13.0, 11.6 | 7.4, 6.3, 5.9 | 133-171; 30-32; 4-7 |
| The rules of 17422f29 | 14.9, 12.8, 13.7 | 4.2, 2.7, 6.9 | 134-156; 18-28; 5-29 |
| With rounds of 150 ms | 15.2 | 3.9 | 130; 14; 29 |
| With 512 KiB undelivered | 11.4 | 4.9 | 175; 25; 12 |
| With rounds of 150 ms, 384 KiB, and 10% ignored | 14.8 | 5.2 | 134; 14; 10 |
| With rounds of 300 ms, 256 KiB, and none ignored | 9.5, 10.5, 10.9, 15.2 | 2.2, 3.4, 2.2, 6.5 | 130-199; 13-16; 0-11 |
| With 1 MiB, 10% ignored, and 3 to 4 times the other limits | 10.2 | 3.8 | 192; 26; 11 |
| With only large replies spaced, 256 KiB, and none ignored | 12.4, 12.2, 18.2 | 1.9, 2.2, 7.1 | 110-161; 21-24; 7-21 |
| With 256 KiB, and none ignored | 11.6 | 1.7 | 168; 26; 13 |
| With rounds of 300 ms | 12.1 | 3.7 | 154; 14; 1 |
| With rounds of 450 ms, 512 KiB, and none ignored | 15.5 | 6.0 | 129; 11; 0 |
| 0.3.0 | 20.1, 21.6, 20.4 | 1.9, 1.9, 1.7 | 93-100; 23-25; 0-11 |
| **The rules above** | **11.2, 12.7, 11.8, 10.2** | **3.8, 3.4, 2.6, 1.8** | 149-190; 13-14; 2-13 |
| Stock again, led by another machine | 22.3, 28.4, 20.8 | 6.5, 13.1, 5.8 | 73-100; 17-20; 32-38 |

By medians, the rules give 1.13 times stock's speed and a p99 that is 2.1 times shorter. That compares with stock's first run, which had the same leading machine but cold brokers;
against its third rebalance the ratios are 1.01 and 2.0. Stock's second run shows how much the leader's steal time matters, and gives no ratio. 0.3.0 takes 1.8 times as long, and has the better p99.

- **The p99 target is met within the noise only.** Equal variants differ by a factor of 3. The four p99s of 6 to 7 s under Towline were consecutive, and came from one broker with 56% steal time.
- **The parts are not separated.** Spacing halves the leader's packets, but the one rebalance without it was as good. The guess that packets alone limit the leader was wrong: rounds alone gained little.
- Variants with an undelivered size up to 512 KiB also always held completions for a bulk batch. The measured variants spaced replies even when idle, which raised the steady p99 on the
  median broker from about 50 to 250 ms, so the rule applies only under a backlog.
- The leader handed over to a faster voter once among the variants, and 0.3.0 ran under that voter too.
- A cluster with both kinds of broker was not measured. Towline brokers that fetch from the leader share the spaced rounds.

Produce p99 was 617 to 1,229 ms in stock's first run and 477 to 668 in its second, 475 to 745 under 17422f29's rules, 320 to 451 under 0.3.0, and 396 to 478 under the rules above.

### Towline brokers on the same machines

A new cluster then ran Towline on every node, at d6672ad4 with the rules above. Steal time was 5 to 9% on the median broker, up to 63% on the worst, and 14 to 22% on the leader.
Creation was acknowledged after 3.7 s and written after 36.9 s, against stock's 14.2 and 69.2 s. All 1,260,203 acknowledged records were read back.

| ms | Rebalance 1 | 2 | 3 | 4 |
|---|---|---|---|---|
| Duration | **12,468** | **8,781** | 2,892 | 2,586 |
| Until the 25 requests are acknowledged | 1,886 | 1,866 | 1,686 | 1,424 |
| Probe acknowledged, p99 | 195 | 155 | 186 | 143 |
| Probe on the median broker, p99 | 98 | 98 | 97 | 65 |
| Probe on the last broker, p99 | 1,034 | 2,345 | 859 | 937 |
| Produce p99 | 195 | 191 | 404 | 1,530 |

In the second rebalance, a broker with high steal time was suspected for 4.7 s. **The first is unexplained:** the leader's traffic was back at its idle level after 3 s, no broker was suspected,
and no node logged a warning, yet a move remained listed for 9 s more.

## Simulated brokers

These runs had no spaced rounds, and ignored the slowest 1% of stock brokers.

`bench/quorum-load bench/workloads/delivery-stock-brokers.properties`, 3 voters, five clusters at a time on 6 cores each of an otherwise idle machine.
**Each cell is one cluster:** creation until the last broker has it, s; three rebalances, s; the last broker's p99, ms.

| Variant | Slowdown 2.5, jitter 3 ms | Slowdown 1.5, jitter 6 ms |
|---|---|---|
| Stock | 30.9; 7.1, 6.2, 6.2; 1,271 | 14.1; 6.9, 5.9, 6.6; 1,979 |
| Before | 43.7; 7.5, 7.8, 7.2; 1,215 | Creation over 80 s |
| **17422f29** | 24.6; 5.8, 5.8, 6.1; 969 | 13.9; 5.8, 6.0, 6.1; 644 |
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
