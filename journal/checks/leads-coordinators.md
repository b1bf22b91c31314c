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
| A connection is readmitted after one heartbeat | Design review | Fixed in [T-31b](../bugs/transactions/T-031b-delayed-heartbeat.md) | A refusal closes the connection |
| Always refusing a lower coordinator epoch breaks an operator's abort | Design review | Avoided in T-9 | `MarkerOrderTest` |
| Evicting one of 1,000 senders admits its delayed request | Review of `RequestOrder` | Refuted by reading, for clients that retry | The eviction raises a bound to at least that sender's, and older connections are refused. The others are held instead of refused, which is [the open case](../decisions/coordinators/delayed-requests.md#what-cannot-be-decided). Group members are no longer in that table |
| Listings can duplicate or miss entries | Known limits | Open | [T-22](../bugs/transactions/T-022-inexact-listings.md) |
| PRODUCER_FENCED after a move, INVALID_TXN_STATE | Known limits | Fixed in T-26 and [T-27](../bugs/transactions/T-027-epoch-retry-fenced.md) | The fault harness now reports either without a successor or a timeout |
| A Java listing throws IllegalArgumentException | A random fault run | A bug of client 4.4.0, by reading | KAFKA-21807: `listTransactions` looks up a broker that has left its metadata, which its own `AllBrokersStrategy` rejects. It recurred 13 times in one run, which keeps no stack trace |
| An offset is inherited in a mixed cluster | A random fault run | Open; two windows explain it | [T-6](../bugs/transactions/T-006-inherited-offsets.md). The run was not repeated |
| A librdkafka transaction stalls for minutes | Random fault runs | Not reproduced in one more run of 300 s, not refuted | An isolated coordinator with lagging metadata answered TxnOffsetCommit with COORDINATOR_LOAD_IN_PROGRESS without end, which clients retry on the same broker. That is fixed, but was not shown to be the cause |
| A transactional librdkafka producer gets a fatal OUT_OF_ORDER_SEQUENCE_NUMBER | A random fault run | A likely cause is [T-39](../bugs/transactions/T-039-sequence-of-aborted-batch.md); the error itself did not recur | The client reuses a stored batch's sequence after an abort. With another record count, that gives this error |
| librdkafka's transactions hang after broker restarts | Tests of clients | A bug of client 2.14 (librdkafka #5511 and #5456) | In a trace, the client removed its cached group coordinator when that broker left the metadata, and sent no request for 66 s. In a rolling restart, 1 of 18 producers hung on Towline and 5 of 9 on stock 4.4.0. It may also explain the stalls of the random runs. See [T-46](../bugs/transactions/T-046-librdkafka-offsets-hang.md) |
| Static KIP-848 members get UNRELEASED_INSTANCE_ID | Tests of clients | Fixed in [T-41](../bugs/transactions/T-041-unreleased-instance.md) | The log of the member's predecessor shows its refused leave |
| Groups stall for 30 to 70 s under repeated restarts | Tests of clients | One cause fixed in [T-40](../bugs/transactions/T-040-leave-behind-join.md) | See below |
| An unclean election leaves a hanging transaction (W12) | Known limits | Reproduced, also on stock 4.4.0; no correct fix exists | The marker is among the records that the operator chose to lose. The coordinator keeps only an id's latest decision, so after a later transaction a lost commit and a lost abort leave the same state. Only the operator can decide. Expected to fail: `KnownUncleanElectionBugsTest` |
| A cut-off broker names another former coordinator, which also gives a partition two owners | Review of T-7 | Fixed in [T-7](../bugs/transactions/T-007-deposed-coordinator-heartbeat.md) | `OutdatedLookupTest` |
| A partition keeps refusing concurrent sends of kafkajs after request timeouts | An independent test of clients | A cause is fixed in [T-49](../bugs/transactions/T-049-truncated-reuse.md); that run was not repeated | In one run with leader pauses and a request timeout of 700 ms, 4 of 6 producers got 1,420 to 5,730 sequence errors and lost nothing. On stock 4.4.0, all six lost records and got 46 to 75 errors |
| A held transaction request takes effect after its refusal | An independent test of the coordinators' fixes | Harmless before its retry; a later effect is fixed in [T-50](../bugs/transactions/T-050-retry-overtakes-allocation.md) | A unit test |
| Two committed transactions of stock brokers were unread | A check of client histories | Probably [T-59](../bugs/transactions/T-059-stock-loads-uncommitted-decision.md) | It needs neither a delayed EndTxn nor a skipped marker. That history is gone, so the match is an inference |
| 40 groups with costly patterns are assigned slowly | A check of T-38 | Slow, but no other client waits | With 3,000 topics on a loaded machine, they got their partitions after 34 to 50 s and lost no session. A short pattern took 2.1 s meanwhile, as on the idle broker |
| A delayed commit of current Sarama's admin client lowers an offset | A review of T-70 | Reproduced, and fixed in [T-70](../bugs/transactions/T-070-sarama-rewind.md) | It keeps its connection after a timeout. The offset fell from 2500 to 2000 when a second client made the later commit, and stayed when the first one did after `RefreshCoordinator` |
| Sarama's InitProducerId 2 renews the exemption from suspicion | A review of T-71 | Reproduced, and fixed in [T-77](../bugs/transactions/T-077-sarama-init-exempts-broker.md) | `SuspicionExemptionTest` |

## Stalls under repeated restarts

12 groups of Java consumers restarted their members while a broker paused or restarted every 7 s. A run had 12 stalls of 20 to 70 s on stock 4.4.0, most
after a member's fatal error, and 7 or 8 of 44 to 70 s on Towline. In each one that was examined, the group waited for the session of a closed consumer.

- The client sends its leave once, and the coordinator had just died or moved.
- The client was closed between MEMBER_ID_REQUIRED and its second join. Stock waits for that id too.
- A classic member left, and the coordinator moved before the rebalance ended. The log has only stable generations, as stock's has.

A new coordinator must give every member a full session, so each move extends the wait. It ends 45 s after the last one. Towline moves a coordinator more
often than stock: also for a short pause, and back soon after a restart.

Expected to fail: `KnownCoordinatorBugsTest.reassignsThePartitionsOfAMemberWhoseLeaveMetAMove`.
