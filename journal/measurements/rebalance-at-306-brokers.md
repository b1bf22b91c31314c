# A rebalance on 306 brokers, beside 0.4.0 and stock

## Question

The two clusters of [1,008 brokers](zone-loss-at-1008-brokers.md) had different machines, so they do not show whether the changes since 0.4.0 gain or cost anything
with relays, network delay and starved machines. That needs alternating runs on the same separate machines, and 102 with 4 cores and three brokers each are the fewest that it takes.

## Method

`bench/fleet` with `fleet.properties` and `topic.count=1200 warmup.seconds=10 steady.seconds=5 pause.seconds=2 poll.interval.ms=20 fault.broker.ids=0`, which turns off the check that no broker is fenced.
Five controllers and eight generators had 4 cores each, and the brokers were polled every 10 ms. The new build was the product of 0ec22ab35. There were 120,000 partitions and 301 producers.
Each cluster was new, and ran three rebalances of 25,000 moves. Every acknowledged record was read back, and no send failed.

## Results

The clusters ran in this order. Times are in milliseconds.

| Cluster | Durations |
|---|---|
| 0.4.0 | 4,130, 2,056, 2,081 |
| New | 1,539, 1,510, 1,563 |
| 0.4.0 | 2,498, 3,411, 2,487 |
| New | 2,985, 2,626, 2,287 |
| 0.4.0 | 2,195, 2,663, 2,676 |
| New | 2,535, 2,385, 2,043 |
| Stock 4.4.0, controllers and brokers | 17,292, 11,982, 10,874 |

| Median (range) | Stock, one cluster | 0.4.0 | New | Ratio to stock |
|---|---|---|---|---|
| Duration | 11,982 (10,874–17,292) | 2,498 (2,056–4,130) | 2,287 (1,510–2,985) | 5.2 |
| Probe on the last broker, p99 | 5,596 (3,634–8,204) | 816 (525–1,231) | 583 (313–1,258) | 9.6 |
| That without a rebalance | 764 | 294 (286–418) | 240 (151–269) | 3.2 |
| Probe acknowledged, p99 | 399 (291–723) | 203 (135–585) | 174 (142–333) | 2.3 |
| A request of 1,000 moves, p50 | 186 (178–196) | 50 (41–69) | 50 (33–70) | 3.7 |
| Leader change until a write, p99 | 5,610 (3,979–8,232) | 318 (104–632) | 350 (229–867) | 16 |
| Produce p99 | 1,645 (1,099–2,945) | 350 (249–817) | 367 (230–442) | 4.5 |
| Creation of the topics | 9,496 | 4,949 (4,250–5,234) | 3,986 (3,686–4,208) | 2.4 |

**No gain in a rebalance is shown.** Its medians are 8 to 29% better for the duration and the probes, and 5 to 10% worse for writes, but every range overlaps. Two clusters of one build differ by more than that.
Only the topics' creation and the steady p99 lie outside 0.4.0's range. So the [changes of admission](../decisions/controller/slow-broker-pacing.md) and of [the request's path](../decisions/delivery/rebalance-path.md) cost nothing measurable, and miss their aims.

Towline controllers with stock brokers were not run.
