# Leads about groups and transactions

| Lead | Source | Verdict | Evidence |
|---|---|---|---|
| Pending offsets, and those with a retention time, survive their topic | Coordinator tests | Fixed in T-6 | `OffsetTopicsTest`, `TransactionalOffsetsTest` |
| A deposed coordinator answers every API with COORDINATOR_LOAD_IN_PROGRESS | Coordinator tests, design review | Fixed in T-7. The refusal for lagging metadata had the same mistake | `Coordinator.runOn` confirms the leadership, and `GroupRequests.runWithCurrentTopics` now refuses through it. That path has no test |
| Patterns, later topics and classic members bypass the memory limit | Coordinator tests | Fixed in T-14 | `GroupMemoryTest` |
| Commits, markers and decisions are acknowledged under a lowered minimum ISR | History check | Fixed in R-1 | They wait in the same queue as records |
| OffsetCommit, TxnOffsetCommit and InitProducerId are delayed across a restart | History check, design review | Fixed in T-8 and T-10 | One rule in `RequestOrder`; `DelayedRequestTest` |
| ListTransactions omits a partition that had no leader | History check | Fixed in T-22 | It shares `CoordinatorListings.planListing` |
| Leaves and expiries recompute a large group's target | Public reports | Fixed in T-28 | The assignment interval applies to every change of the epoch |
| A conversion misses a new topic, or partitions in a handover | Public reports | Fixed in T-24 | `GroupConversionTest` |
| A connection is readmitted after one heartbeat | Design review | Fixed in [T-31b](bug-T-31b-delayed-heartbeat.md) | A refusal closes the connection |
| Always refusing a lower coordinator epoch breaks an operator's abort | Design review | Avoided in T-9 | `MarkerOrderTest` |
| Evicting one of 1,000 senders admits its delayed request | Review of `RequestOrder` | Refuted by reading, for clients that retry | The eviction raises a bound to at least that sender's, and older connections are refused. The others are held instead of refused, which is [the open case](delayed-requests.md#what-cannot-be-decided). Group members are no longer in that table |
| Listings can duplicate or miss entries | Known limits | Open | [T-22](bug-T-22-inexact-listings.md) |
| PRODUCER_FENCED after a move, INVALID_TXN_STATE | Known limits | Fixed in T-26 and [T-27](bug-T-27-epoch-retry-fenced.md) | The fault harness now reports either without a successor or a timeout |
| A Java listing throws IllegalArgumentException | A random fault run | A bug of client 4.4.0, by reading | KAFKA-21807: `listTransactions` looks up a broker that has left its metadata, which its own `AllBrokersStrategy` rejects. It recurred 13 times in one run, which keeps no stack trace |
| An offset is inherited in a mixed cluster | A random fault run | Open; two windows explain it | [T-6](bug-T-6-inherited-offsets.md). The run was not repeated |
| A librdkafka transaction stalls for minutes | Random fault runs | Not reproduced in one more run of 300 s, not refuted | An isolated coordinator with lagging metadata answered TxnOffsetCommit with COORDINATOR_LOAD_IN_PROGRESS without end, which clients retry on the same broker. That is fixed, but was not shown to be the cause |
| A transactional librdkafka producer gets a fatal OUT_OF_ORDER_SEQUENCE_NUMBER | A random fault run | A likely cause is [T-39](bug-T-39-sequence-of-aborted-batch.md); the error itself did not recur | The client reuses a stored batch's sequence after an abort. With another record count, that gives this error |
