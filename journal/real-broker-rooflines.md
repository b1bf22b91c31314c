# Floors and remaining gaps on real brokers

[performance.md](../docs/performance.md) has the figures. The changes behind them are [admission](controller-admission.md),
[compression](metadata-compression.md), [the poll interrupt](follower-poll-interrupt.md) and [compiler priority](jvm-options.md#cold-code-on-real-brokers).

## Floors

For 99 brokers behind single-threaded tunnels with a 3 ms round trip, which carry about 390 MB/s in large packets.

| Figure | Target | Result | Floor on these machines |
|---|---|---|---|
| Probe on the last broker, p99 | 40x, 112 ms | 35x, 129 ms | The steady p99, 58 ms, which includes up to 13 ms of polling. One bulk batch ahead adds 25 to 45 ms |
| Duration | 10x, 1.06 s | 6.7x, 1.58 s | The leader sends 135 MB: 0.35 s. The client sends 25 requests in sequence, each at least the steady 17 ms plus about 8 ms to execute, compress and replay: 0.6 s |
| Probe acknowledged, p99 | 3x, 72 ms | 2.9x, 75 ms | The steady p99, 30 ms, plus one bulk batch, because the reply waits until its broker has the change |
| Produce p99 | 2x of steady | 2.4x | The steady p99, 34 ms |
| Creation | 5x, 3.4 s | 4.5x, 3.7 s | One generator uploads 396 MB: 1 s, on cold JVMs |
| Links at 333 Mbit/s | 3x | 4.4x, 3.9 s | 135 MB need 3.2 s |
| Stock brokers: duration | 1x | 0.85x | Stock's own, since pacing cannot reduce the slowest broker's work |

## Profile

- **A slow broker,** in the first and third rebalance: compilers 1.08 and 0.55 s; Towline's threads 0.87 and 0.55 s. Of those, replication took 0.37 and
  0.22 s, replay 0.15 and 0.10 s, and opening and closing replicas 0.07 and 0.05 s. No method stands out. Another broker's machine was 70% busy,
  half of that in the kernel, and received about 20 packets for each move.
- **The leader's machine** was 88% busy, with a profiler attached: compilers 1.4 s, fan-out 0.25 s, the controller thread 0.23 s. Its tunnel
  carried 20,000 packets a second, which is near its limit. Most belong to rounds of replies, of which the probes cause more than the rebalance.

Duration and latency trade against each other at this limit. The fastest rebalance, 1.12 s, had a p99 of 176 ms and a produce p99 of 187 ms. A tight
applied window (`max.backlog.ms=10`) gave 1.57 to 1.94 s, 98 to 131 ms and 53 to 78 ms. ZGC, C1 alone, a smaller young generation, larger windows and
fewer rounds each changed nothing beyond the noise.

Not tried: answering a reassignment before its broker has it, and delaying that broker's reads instead; serving bulk ranges from followers;
compiling the rebalance's code at start-up.

With stock brokers, rebalances took 10.6 to 12.0 s while completions shared bulk batches, and 11.4 to 17.8 s after 81edb6ac stopped that for
uncompressed clusters. The machines differed, and stock itself went from 8.7 to 10.6 s, so the effect of that change is unknown.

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
moves waited for. 72aab97f and 8c4a3273 let it join; these shapes were not repeated. The election's produce p99 is not explained. Large partitions were
not moved, and a rolling restart ran only as a functional check.

## Full size

At 2 million records/s on 2-core brokers, the controller suspected brokers as slow 158 times in 70 s, and the rebalance ended only when
the last suspicion did. Suspicion is meant to stop when everyone is slow, and under this overload it did not. That is the first thing to fix.
`LeaderProbes` must also survive an election that is refused.

The runs with stock brokers need about 150 s each at this size, and were given 135.
