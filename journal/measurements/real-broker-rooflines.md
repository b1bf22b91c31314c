# Floors and remaining gaps on real brokers

[performance.md](../../docs/reference/performance.md) has the figures. The changes behind them are [admission](../decisions/controller/controller-admission.md),
[compression](../decisions/delivery/metadata-compression.md), [the poll interrupt](../decisions/replication/follower-poll-interrupt.md) and [compiler priority](../decisions/platform/jvm-options.md#cold-code-on-real-brokers).

## Floors

For 99 brokers behind single-threaded tunnels with a 3 ms round trip, which carry about 390 MB/s in large packets.

| Figure | Target | Result | Floor on these machines |
|---|---|---|---|
| Probe on the last broker, p99 | 40x, 87 ms | 31x, 111 ms | The steady p99, 57 ms, which includes up to 13 ms of polling. One bulk batch ahead adds 25 to 45 ms |
| Duration | 10x, 0.90 s | 6.4x, 1.41 s | The leader sends 135 MB: 0.35 s. The client sends 25 requests in sequence, each at least the steady 17 ms plus about 8 ms to execute, compress and replay: 0.6 s |
| Probe acknowledged, p99 | 3x, 72 ms | 2.8x, 78 ms | The steady p99, 27 ms, plus one bulk batch, because the reply waits until its broker has the change |
| Produce p99 | 2x of steady | 3.8x | The steady p99, 33 ms |
| Creation | 5x, 3.1 s | 3.6x, 4.3 s | One generator uploads 396 MB: 1 s, on cold JVMs |
| Links at 333 Mbit/s | 3x | 4.4x, 3.9 s | 135 MB need 3.2 s |
| Stock brokers: duration | 1x | 0.89x | Stock's own, since pacing cannot reduce the slowest broker's work |
| Stock brokers: p99 | 4x, 873 ms | 2.9x, 1,207 ms | The slowest broker needs about 400 ms for a batch, and the window holds two |

An earlier series, at 5ca970d4 on other machines and not strictly alternating, gave 4,500 ms and 10.6 s for stock. Towline brokers had 129 ms, 1.58 s, a
produce p99 of 83 ms and a creation of 3.7 s, and stock brokers 975 ms and 12.5 s. So most ratios fell because stock was faster. Towline's produce p99 and creation,
and the p99 of stock brokers, are worse in absolute terms. The two builds did not run side by side, so a regression is not excluded.

## Profile

- **A slow broker,** in the first and third rebalance: compilers 1.08 and 0.55 s; Towline's threads 0.87 and 0.55 s. Of those, replication took 0.37 and
  0.22 s, replay 0.15 and 0.10 s, and opening and closing replicas 0.07 and 0.05 s. No method stands out. Another broker's machine was 70% busy,
  half of that in the kernel, and received about 20 packets for each move.
- **The leader's machine** was 88% busy, with a profiler attached: compilers 1.4 s, fan-out 0.25 s, the controller thread 0.23 s. Its tunnel
  carried 20,000 packets a second, which is near its limit. Most belong to rounds of replies, of which the probes cause more than the rebalance.

Duration and latency trade against each other at this limit. The fastest rebalance, 1.12 s, had a p99 of 176 ms and a produce p99 of 187 ms. A tight
applied window (`max.backlog.ms=10`) gave 1.57 to 1.94 s, 98 to 131 ms and 53 to 78 ms. ZGC, C1 alone, a smaller young generation, larger windows and
fewer rounds each changed nothing beyond the noise.

Answering a reassignment before its broker has it, which lets the client's requests overlap, gave 1.8 to 2.1 s at 187 to 233 ms. The cluster before it
gave 1.6 to 2.0 s at 118 to 152 ms, but the steady p99 had also risen from 122 to 223 ms, so this shows only that no large gain exists.
[Removing every collection](../decisions/platform/jvm-options.md#huge-pages) gained a tenth.

Not tried: serving bulk ranges from followers; compiling the rebalance's code at start-up.

## Tuning stock's brokers

One cluster each, two rebalances:

| Brokers | Duration, s | Probe on the last broker, p99, ms | Produce p99, ms |
|---|---|---|---|
| Defaults | 8.9; 8.4 | 4,581; 3,790 | 3,366; 3,489 |
| 50 ms of fetch backoff | 10.2; 9.5 | 6,059; 4,654 | 4,392; 4,288 |
| 100 ms of backoff, fewer threads, compilers at nice 10 | 9.3; 8.1 | 3,817; 3,306 | 2,995; 2,645 |

## Other shapes

One cluster each, at 7aae0d3, with stock's default brokers. Times are in milliseconds.

| Shape | Towline: duration; probe p99; produce p99 | Stock |
|---|---|---|
| Rebalance over TLS | 2,057; 162; 299, and 4,106; 100; 116 | 9,739; 4,312; 4,029, and 7,864; 3,811; 4,091 |
| Rebalance on 50 brokers of 7,000 replicas | 1,567; 150; 173, and 5,319; 121; 139 | Not run |
| Preferred election of all partitions | 1,016; 77; 752 | Duration 2,589 |
| 200 clients fetch all metadata | 1,513; 826; 36 | Duration 1,620. The generator's link, which the probes share, probably limits both |
| 5,000 moves throttled to 100 KB/s a broker | 15,973; 53; 28 | Unfinished after two minutes |
| Deleting half of the topics | About 200; 227; 28 | Not reached |

The worst result was the second rebalance of the first two rows. A busy machine counted as a slow follower, and was kept out of the ISRs that its
moves waited for. 72aab97f and 8c4a3273 let it join; these two shapes were not repeated. Large partitions were
not moved, and a rolling restart ran only as a functional check.

The election's produce p99 is spent in the clients. On 18 brokers, three elections in a row gave 501, 241 and 130 ms. A trace of every batch showed that
the old leader refused it within 71 ms and the new one acknowledged it within 10 ms, with 300 to 500 ms between them. With 4 producers in the generator's
JVM instead of 36, the first election gave 160 ms. No change was made.

## Full size

The first attempt, on 2-core brokers at 94bc5752, was overloaded at 2 million records/s. The controller suspected brokers as slow 158 times in 70 s,
and the rebalance took 62 s, until the last suspicion ended. With 3 cores and [the overload rule](../decisions/controller/silent-and-slow-brokers.md), there was none.

A rebalance on 300 Towline brokers takes 5 s at either load: 405 MB at 81 MB/s, a fifth of what plain TCP carries. The leader's tunnel is probably
limited by packets, since a round of replies is at least 600 of them and probes cause 60 rounds a second; it was not profiled at this size.
With stock brokers, [the limit on bytes in flight](../decisions/delivery/limited-link.md#receive-windows) set the pace.
