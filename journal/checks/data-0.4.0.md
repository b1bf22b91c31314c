# Independent test of compaction, cold reads, full directories and the balancer's handover

A test that was independent of the implementation read the code and ran c0094bbd as separate processes, with one controller, plaintext listeners and a heavily overloaded machine.

## Finds

- [R-200](../bugs/replication/R-200-slow-reader-of-compacted-log.md): a slow consumer of a compacted topic never advanced. It is fixed.
- A stock or 0.3.0 controller leaves the leaderships with a full broker, as designed. The known issues had dropped D-150 entirely, and now state that limit.
- In one of two runs, a 0.3.0 controller suspected the full broker, and the return of its leaderships truncated 4 `acks=1` records. The guarantees allow that for any election, and the known issues now name it.

## Runs without a find

| Run | Result |
|---|---|
| A leader's volume fell below its reserve three times, once with both followers paused for 3 s, and once below half of the reserve; 2 runs | Its leaderships moved in 1.3 to 1.9 s, counted from the followers' return if they were paused. No `acks=1` or `acks=all` record was lost. A preferred election of the full broker was refused |
| The same under a stock 4.4.0 controller (1 run) and a 0.3.0 controller (2 runs) | No directory went offline, and no `acks=all` record was lost |
| Compaction of 51,000 keys of 0 to 40 bytes, with the segments dropped from the page cache every 100 ms, and two crashes; 2 runs | Each replica served the last record of every key, and no offset had another record. Only two complete reads of each run overlapped the writes |
| A follower copied 12 compacted partitions over a link of 700 KB/s | It joined after 33 s, and no connection was closed for a deleted segment |
| Two brokers joined while a follower paused for 250 ms in each second: only Towline, with a full broker, and with two stock brokers; 1 run each | No `acks=1` or `acks=all` record was lost. No stock broker lost a leadership, and the full broker was emptied |
| A stock broker joined three others under kafkajs producers | No leader changed, and all 17,112 acknowledged records were stored once |
| Unchanged, renewed and different retries of five deleted batches by an unrecognized client, across a restart and a crash | The first two got their original offsets, and the last got `OUT_OF_ORDER_SEQUENCE_NUMBER` |

The splits of the storage and of `PartitionReplica` were only exercised by these runs. The rules for the deleted batches of kafkajs, franz-go and kafka-python were only read, and so was the backoff of f5580f83.
That backoff has one deadline for all refused followers, so a follower that was refused once can still wait behind a suspect, as it did before.

## Changed tests

| Commit | Verdict |
|---|---|
| 447a3aef, 049dc260 | No test or assertion was removed; calls were renamed |
| 5da12165 | Stricter. Its tests had no connection that kept reading, which `ResponseBuffersTest` now has |
| 6e5444d8, 835318dd, f5580f83 | No assertion was removed |
| 83495fbc, 3f0dd0d6, 0073f33f | Expected-to-fail tests became regression tests |
| 9043c4e3, 96ab321d | Together they are stricter: each client's answer to an unchanged and to a renewed retry is asserted. The second restores the assertion that the first had made expected to fail |
| c6037046, `BalanceCommandTest` | Weaker: a wait of 20 minutes replaced the rebalance right after a topic's creation, which now ends with 17 replicas where the mean is 16. That is within the tolerance, and both cases are now tested |
| bcfd7551, `RollingUpgradeTest` | It applies the history checker, and the rules that 0.3.0 breaks only to upgraded nodes. It injects no fault and tests no rollback. It is skipped without the previous release, even with `CI=true`, so a shallow clone does not run it |
