# Release 0.5.0 beside earlier releases

Each comparison alternated three times on a new AMD EPYC virtual machine with 32 cores, which ran nothing else. Times are in milliseconds, and every run is listed in its order.
The product changes after a97a2e9f8 concern only the repair of segments and `towline checkpoint`.

## 1,000 simulated stock brokers

The external generator's `tenfold` workload with `phases=warmup,burst`: five voters on cores 0-13, and the generator on 14-31. Each run has five bursts. All passed the log checks, and no burst had an election.

| | 0df05e5 | cd8e4f010 | 0.4.0 | a97a2e9f8 |
|---|---|---|---|---|
| Burst, median | 1,338; 1,080; 1,149 | 602; 630; 610 | 1,009; 776; 759 | 676; 933; 776 |
| Probe on the last broker, p50 | 29; 25; 26 | 31; 34; 34 | 124; 104; 103 | 39; 62; 44 |
| Probe on the last broker, p99 | 55; 51; 47 | **64; 77; 68** | 290; 235; 233 | 72; 148; 103 |
| Probe committed, p99 | 32; 21; 18 | **50; 46; 45** | 283; 236; 232 | 49; 120; 67 |
| The leader's CPU seconds for a burst | 7.0; 5.9; 6.4 | 4.8; 5.2; 5.1 | 6.3; 5.0; 5.2 | 5.3; 6.6; 6.2 |
| Seconds that the machine waited for its host's processors | 59; 0; 1 | 291; 6; 1 | 846; 21; 58 | 232; 406; 175 |

The first two columns alternated on one machine, and the others on another. The waits are those of a whole run, including the workloads below.
A burst takes half as long as in the first version, whose probes are still faster. The probes' p99 is a quarter to two thirds of 0.4.0's.

## 18 real brokers and small writes

These ran with the last two columns above, as [before](cost-of-loss-fixes.md). Each cell has the medians of five rebalances. No acknowledged record was missing.

| | 0.4.0 | a97a2e9f8 |
|---|---|---|
| Rebalance | 1,057; 361; 366 | 484; **730; 668** |
| Probe on the last broker, p99 | 222; 72; 141 | 170; 201; 125 |
| Produce p99 | 258; 142; 209 | 202; 271; 192 |
| Small writes, p50 | 9.94; 4.18; 4.62 | 4.28; 4.82; 4.42 |
| Brokers' CPU for each record, in microseconds | 246; 212; 258 | 236; 262; 260 |

The host was contended in every run of a97a2e9f8, and in only one of 0.4.0. In each pair, the build that waited longer for the host had the longer rebalance, so these runs neither show nor exclude a cost.

## The three scale failures

[The earlier command](scale-failures-with-relays.md) at cd8e4f010, with 300 simulated brokers and 120,000 partitions. Each column is one run, and passed the log checks without a fenced broker.

| | Towline brokers, `auto` | Towline brokers, `direct` | Stock brokers |
|---|---|---|---|
| S1, 50,000 records: elections; duration | 0; 1,635 | 0; 1,278 | 0; 810 |
| S2, a follower paused for 8 s: elections; longest commit gap | 0; 230 | 0; 77 | 0; 26 |
| S3, a broker 3 million records behind: snapshot; log, in MiB | 14.6; 0 | 14.6; 0 | 14.5; 0 |
| S3: caught up after; the probes' commit p99 meanwhile | 246; 5 | 274; 8 | 111; 5 |
