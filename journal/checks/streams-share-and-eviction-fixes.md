# Independent test of the eviction of aborts and the fixes of groups

An independent test read b8e738e87, def4f2185, e421ab684, 583c833fa and bb40e0448, and ran the first four on real processes, with the Java 4.4.0 clients, librdkafka and stock 4.4.0.
It found one bug, which [T-1160](../bugs/transactions/T-1160-compaction-loads-evicted-aborts.md) fixes. Each case ran once unless it says otherwise.

## Find: a switch to compaction loads all evicted aborts, and the broker exits

- **Promise:** `producer_state` takes [a tenth of the heap](../../docs/reference/limits.md#memory). This is a regression of [T-1082](../bugs/transactions/T-1082-aborts-stop-transactions.md), and needs no fault.
- **Steps:** one broker has a heap of 64 MiB. For 110 s, short-lived producers abort about 6,000 transactions, each in all 200 partitions of a topic. The segments roll, and `cleanup.policy` becomes `compact`.
- **Result:** `producer_state` grew from 5 MB to 52 and 66 MB at a limit of 6.7 MB. The broker exited with OutOfMemoryError after 42 and 44 s, in 2 of 2 runs, and kept running after a restart.
  With fewer aborts in closed segments, it stayed at 46 and 47 MB until the runs ended. The load equals 19 million aborts per GiB of heap; long-lived producers would need more.
- **Controls:** without the switch it stayed at 5 MB. Release 0.4.0 stopped the load after 182 transactions, and stayed at 5 MB after the switch.
- **Cause,** by reading: `Compactor` has `AbortScan` add every range of the cleanable segments to the partition's state, without a reservation. `ProducerMemory` evicts nothing from a compacted log, so the partitions add up until their markers expire.
- **Possible fix:** evict between passes too, or scan into ranges that belong to the pass. A single large partition also needs a bounded scan.

## Tried without a find

| Change | Case | Result |
|---|---|---|
| b8e738e87 | Two runs with about 750,000 aborts in 150 partitions, then DeleteRecords, a share group, a failover, a deleted and repaired segment, a switch to compaction and a rollback to stock | 22 `read_committed` reads, from the start or from random offsets, and 2 share reads had the committed records and no aborted one |
| | A truncation after an unclean election, and then a segment that no running replica has, in 100 partitions | 6 such reads were right |
| def4f2185 | A reset in a quorum outage, under a Towline and under a stock controller | It fails retriably after 10 s, and the position stays |
| | A reset under a stock controller whose only cluster ACL is `ClusterAction` | It succeeds in 0.1 s |
| | A reset, then a restart, a downgrade to 0.4.0 or a rollback to stock | Each delivers from the reset's offset |
| | 60 dead letters in five codecs, with null, empty, repeated, 9,000 and 900 KB headers | All keys, values and headers are equal |
| e421ab684 | After a coordinator's restart, a consumer has only the second assignor of static members that are present, absent, returning or restarted | No error. With an absent member it joins when that session ends, and the other keeps its partitions |
| | 200 transactions with 50 offsets each, at seven times the limit of `group_state` | They take 2.4 s, and 10 reads of the offsets are right. A new group is refused |
| 583c833fa | Two Streams applications, with 12 subtopologies and with a join beside a fixed repartition, whose internal topics 0.4.0 created | They keep running through the upgrade, their restart and a source's growth. They had no input |

## Verdicts

b8e738e87 answers correctly, but has the find. No fault was found in the other four; bb40e0448 was only read.

By reading, each fix has a test that would fail without it, and no changed test is weaker without a reason:

- `TransactionStateTest` now expects the refusal only in a compacted log, as the change intends. No test switches a log to compaction after an eviction.
- `ClassicGroupTest` no longer expects an immediate refusal beside a static member. Its replacement asserts that no rebalance starts until each has sent a heartbeat.
- `ShareLeaderStateTest` has a real timeout in place of a repeated success, and asserts that the latter fails.

## Leads

- A renewal that timed out is confirmed at its retry even if the lock has expired meanwhile, since `SharePartition.acknowledgeRecords` then applies nothing. Fixed: [T-1161](../bugs/transactions/T-1161-retried-renewal.md).
- A range across two segments is never evicted, so many concurrent aborts with very small segments could still stop transactions. Confirmed, and kept as a limit: [T-1162](../bugs/transactions/T-1162-aborts-across-segments.md).
- Not run: positions after an unclean election ([T-385](../bugs/transactions/T-385-position-in-former-log.md), [T-751](../bugs/transactions/T-751-position-at-log-start.md)), retried acknowledgements, T-681 to T-683, T-1080, and eviction in a tiered topic.
