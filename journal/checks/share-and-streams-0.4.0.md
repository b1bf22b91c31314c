# Independent test of share groups and streams groups

## Method

A test that was independent of the implementation ran one controller and one or three brokers as separate processes, with `unstable.api.versions.enable=true`, the Java 4.4.0 clients and stock's tools.
The cases ran on commit c0094bbd, and the single-broker ones also on stock 4.4.0.

## Finds

| Trigger | c0094bbd | Control | Stock | Outcome |
|---|---|---|---|---|
| A consumer unsubscribes, its group is deleted, and it subscribes again with `latest` | 0 of 3 later records | Closed consumer: 3 | 3 | [T-140](../bugs/transactions/T-140-share-reset-unnoticed.md), fixed |
| The same with `earliest`, or with a reset | Nothing until the next record | Closed consumer: all | The same | Fixed with T-140 |
| One renewed lock, and 150,000 alternating acceptances and rejections | 47 s, at a falling rate | With the fix: 15 s | Not run | [T-141](../bugs/transactions/T-141-share-state-growth.md), fixed |
| One consumer, one record in each of 600 partitions | 7.6 s and 4.1 s | With the fix: 0.09 s | 0.3 s | [T-142](../bugs/transactions/T-142-share-fetch-of-many-partitions.md), fixed |

Three answers of streams groups differ from stock's, and stay. A status does not say why an internal topic's creation failed. A heartbeat that reports an unknown subtopology is accepted.
A source topic that is also a changelog may have fewer partitions than its subtopology has tasks.

## Without a find

- **Faults:** one all-Towline run and three mixed runs of 130 to 150 s had kills, pauses, restarts, swaps in both directions and moves of leaders and coordinators, while the state topics were pruned and compacted.
  Five share consumers lost none of 140,095 committed records and got no aborted one. Exactly-once Streams counted 109,800 records correctly, while its two processes were killed and stopped. Only the last run had the fixes.
- Five confirmed records were delivered again at the moment when a paused stock leader resumed, whose writes were then fenced. The guarantee excludes stock leaders.
- An acknowledgement's UnknownServerException is consistent with the Java client's own report of a failed ShareFetch connection. No broker's share code returns that error.
- One Streams stall of 39 s came from coordinator moves that were more frequent than the session timeout, since each restarts the sessions of killed members.
- **Comparison with stock:** 18 share scenarios (DeleteRecords, compaction, re-creation, renewal, expiry, transactions, dead letters, administration), 22 topologies, static members, commits and ACLs.
- **Records:** about 7,400 random operations on 24 groups of changing types, with four swaps, gave equal descriptions before and after each. No task had two active members or two copies in a process.
  Stock loaded a range of 20,000 merged offsets, and delivered only the unfinished record.
- A Streams application changed its protocol three times with correct counts. `kafka-streams-groups.sh` listed, reset and deleted its group.
- Without the switch, ApiVersions, FindCoordinator, group configs and feature upgrades gave the answers of 0.3.0.

Not run: retention by time, a power loss, network partitions, TLS, tiered topics, the memory limit, and other clients than Java's.

## Changed tests

`ExactlyOnceStreamsTest`, `CountingApplication` and `GroupRequestsTest` were only refactored. `TieredShareGroupTest` is now a method of `ShareDeliveryTest`, with the same assertions.
