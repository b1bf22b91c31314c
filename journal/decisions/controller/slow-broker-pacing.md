# Which brokers pace bulk writes

## Problem

At 1,008 Towline brokers, a rebalance's requests [waited for admission](../../measurements/where-time-goes.md) for 80% of the time while the machines were 43% idle.
With 300 stock brokers, a rebalance took 12.0 s against stock's 10.0, and the last broker's p99 was only 1.1 times shorter. The targets there are 1x and 2x.

An image is a prefix of the log, so no small change overtakes a broker's backlog. Admission can only bound that backlog, or let it grow.

## Towline brokers

The window was what the 90th percentile applied in a target time, and at least 2,000 records. A starved broker's delay is mostly its wait for a processor, which a smaller window does not shorten.
So the window stayed at its minimum, and the rate was 2,000 records for each such delay. That is inferred from the table's 85 ms for a request and its completions; the window was not recorded.
Yet the whole rebalance is only 80 to 280 ms of a broker's replay.

4fdbf466f tried these rules.

| Rule | Why |
|---|---|
| The median broker sets the pace. It may always lack 20 records for each broker, up to 10,000 | That is 15 to 55 ms of replay, and half of what a mass failover tolerates. In a small cluster a broker's own replicas are the cost, so the minimum stays |
| The 90th percentile may lack 100 records for each broker, up to 100,000, or 500 ms of its work | It catches up after a rebalance in merged images. Without any bound, a long job would leave half of the brokers ever further behind |
| The delays are counted in a histogram | Keeping them sorted was 13% of the controller thread |

In a test, a fifth of 150 brokers applied nothing, and 15 requests were admitted where the former rule admitted 3. Neither the rules nor the histogram were timed alone.
Only a larger window for the 90th percentile would have let the median broker's backlog grow as far.

**Pacing by the median is undone.** It showed no gain on 306 brokers, and [lengthened both p99s on 18](../../measurements/cost-of-loss-fixes.md#after-the-work-on-speed-and-scale) by half, since up to half of the brokers could then lag.
The 90th percentile paces again, in one window. It keeps the histogram, and the median's allowance of 20 records for each broker, so only clusters of over 100 brokers differ from 0.4.0.

## Stock brokers

**The rule is unchanged, and the targets are missed.** The slowest broker's own work is nearly the whole duration, so it must never be idle. A small change waits for its current delta,
so its deltas must be short. Each has a fixed cost, and its progress is reported only every 2 s.

### 300 modeled brokers

`bench/quorum-load bench/workloads/delivery-stock-brokers.properties OUTPUT voter.count=3 link.shapes.load=false broker.apply.slowdown=N`, five clusters at a time on 6 cores each.
With a slowdown of 4 or 5 [the model](../testing/stock-apply-model.md) has the real brokers' ratios. **Each cell is one cluster:** the median of three or five rebalances, and the last broker's p99, in seconds.

| Design | Slowdown 2 | 4 | 5 |
|---|---|---|---|
| Stock controllers | 6.0; 1.1 | 9.1; 3.9 | 10.5; 5.3 |
| **The slowest paces, with 20 records for each broker** | 6.4; 1.2 | 11.1; 3.2 | 12.2; 3.1 |
| That with 50 records | | | 11.7; 4.9 |
| No spaced rounds | 6.2; 1.1 | | |
| Completions pass the window | | 11.2; 3.3 | |
| Completions never wait | 5.7; 1.1 | | 11.3; 6.7 |
| That without spaced rounds | 5.9; 1.0 | | 11.7; 4.1 |
| The 90th percentile paces with 4 records, and the slowest may lack 30 | | 10.0; 2.9 | |
| That with 7 records | | 9.8; 5.3 | |

A throwaway simulation of the loaders alone gives the median of 201 clusters, with fixed windows. It can also give the controller the slowest broker's exact offset.

| Design | Slowdown 3.5 | 5 |
|---|---|---|
| No admission | 7.6; 4.3 | 11.3; 7.2 |
| The slowest paces, with 6,000 records | 9.3; 2.0 | 12.1; 3.2 |
| The 90th percentile with 1,000, and the slowest with 9,000 | 8.6; 1.9 | 11.5; 3.4 |
| The slowest broker's exact offset, with 9,000 | 8.7; 2.0 | 12.2; 2.9 |
| That with 16,000 | 8.3; 2.6 | 11.5; 3.9 |

**Even exact knowledge pays 8 to 14% of the duration for halving the p99,** so better reports would not meet both targets.

Pacing by the 90th percentile was the best design in both, since a quantile of many old reports varies less than their maximum. It is the commit "Pace stock brokers by their 90th percentile (experiment)".
It is not in use: it ran in one modeled cluster, three more records doubled its p99, and it halves the window of small clusters. [Real brokers](../delivery/busy-link.md#real-stock-brokers) have contradicted this model before, so it needs a run on them.

### 18 real brokers

`bench/fleet` with `fleet-local.properties`, a warm-up of 6 s and pauses of 3 s. Each row is one cluster with five rebalances, in this order, as median (range) in milliseconds.

| Controllers | Duration | Last broker, p99 | Produce p99 |
|---|---|---|---|
| Stock | 4,798 (4,196–7,959) | 2,587 (2,464–5,658) | 3,425 (2,129–4,467) |
| **Towline** | 4,461 (3,487–11,081) | 2,738 (2,570–7,136) | 4,501 (3,043–6,799) |
| Completions pass the window | 4,905 (3,648–10,156) | 3,344 (1,997–6,844) | 3,140 (2,159–6,632) |
| That, and a request waits until one broker has reported the previous one as applied | 5,231 (3,860–11,253) | 2,570 (1,452–7,624) | 2,118 (1,319–5,308) |

The ratios are 1.08 and 0.94, far inside the ranges. All three requests are admitted before a heartbeat can show any delay, so the starts are unpaced under both controllers.
The last design paces them. It may halve the producers' p99, but it lengthens the rebalance, and would slow records that cost nothing.
