# Speed targets that are still missed

[where-time-goes.md](../measurements/where-time-goes.md#what-stands-in-the-way) has the gaps with Towline brokers, and [targets.md](targets.md) every target's state.
[The gaps of early builds](../measurements/early-speed-gaps.md) were not measured again.

| Gap | What stands in the way | Tried | What to try next |
|---|---|---|---|
| With 1,000 simulated stock brokers, a burst takes 1.16 times as long as in 0.3.0 | The controller thread is busy throughout. The balancer's marks of manual assignments are a fifth of the time | [Cheaper marks, fewer lookups and default inlining](../decisions/controller/saturated-controller-thread.md) | Validating requests on several threads |
| With 300 stock brokers, a rebalance has 0.83 of stock's speed and a p99 that is 1.1 times shorter. The targets are 1x and 2x | The slowest broker's own work is nearly the whole duration. In a model, halving its p99 costs 8 to 14% even with exact reports | [Unpaced completions, larger windows, and pacing by the 90th percentile](../decisions/controller/slow-broker-pacing.md#stock-brokers) | The last of those on real brokers |
| With 18 stock brokers, both figures are stock's within the noise | The whole rebalance is admitted before a heartbeat shows a delay | [Unpaced completions, and waiting for one broker's report](../decisions/controller/slow-broker-pacing.md#18-real-brokers) | More runs of the second, which may halve the producers' p99 |
| Large batches reach 0.54 of stock's rate | Three synced replicas write 608 MiB/s, where one direct writer reaches 599 on that disk. Stock does not sync | [Direct writes](../decisions/storage/direct-writes.md) and [shared flushes](../decisions/storage/shared-flushes.md) | A run with a disk for each broker |
| Cached reads reach 0.50 of stock's rate | Verifying the batches takes 27% of the samples, beside 56% for `sendfile`. Verified chunks have since replaced that, at about a third more CPU time | [Reads from segments](../decisions/storage/reads-from-segments.md) | |
