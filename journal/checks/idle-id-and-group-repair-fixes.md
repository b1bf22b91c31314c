# Independent test of idle transactional ids and two repairs of groups

The test covered b8a2349b6 ([idle ids](../decisions/coordinators/idle-transactional-ids.md)), e62660f59 ([T-1190](../bugs/transactions/T-1190-upgrade-erases-share-positions.md)) and 4451aa8f3 ([T-1191](../bugs/transactions/T-1191-compacted-repair-of-streams-group.md)), on real processes on a busy machine.
The earlier build is a21d97695, which has none of the three. Each case ran once, unless a count is given.

## Find

**The repair of a former share group can stop stock 4.4.0 after compaction, although `checkpoint` succeeded.** Nothing is lost, and Towline loads the partition.

- **Steps:** 3.9.1 commits an offset under a share group's id. The node runs 0.4.0, is upgraded, and is rolled back to 4.4.0. A KIP-848 member joins before or after that rollback, and the offset is not committed again. Stock compacts the log and restarts.
- **Symptom:** stock logs `is not a share group`, and answers NOT_COORDINATOR for every group of that partition. By reading, that lasts until the tombstones expire.
- **Cause:** the conversion supersedes the repair's classic and consumer tombstones, so a share tombstone meets the group that stock creates for the offset. Without 0.4.0 the case passes, since the load writes the offsets of 3.9.1 again after the repair.
- **Runs:** 2 of 2 failed, for all 12 such groups. The control without compaction passed. With 0.4.0 in place of the upgrade, every partition loaded.
  The earlier build fails only if a member joined on 3.9.1. Commit e62660f59 extends that to ids with only offsets, which stock hid before.
- **Fix:** [T-1380](../bugs/transactions/T-1380-compacted-repair-of-share-group.md) writes the offsets again after a repair.

## Cases

| Case | Result |
|---|---|
| 600 ids with 6,970 random requests, including stale epochs and both versions of EndTxn, around the idle delay and two crashes | Every response and description equals the earlier build's. Filtered listings are exact |
| 120 Java producers with a pause of about 10 s between transactions, on three nodes with 8 kills, pauses and stops | 1,012 commits are complete, 346 aborts are invisible, and no producer failed |
| 150 ids around an expiry of 25 s in that run, with 14,344 descriptions | None expired early or over 4 s late, and none returned |
| Three nodes of 128 MiB, filled with 34,265 ids; 64 concurrent listings, with and without a pattern and a failed node | Each succeeded or got a retriable error. No node ended |
| Each of those ids commits a transaction, with and without a failed node | All committed. 2% were refused retriably, for up to 6.7 s: the cost that the design predicts |
| 70 sequences of group types through 3.9.1, and 60 through 4.0.2, with and without 0.4.0, and then compaction on 4.4.0 | Only the find failed. On the same log, `checkpoint` named exactly the partitions at which stock failed |
| The 70 sequences with compaction before the rollback | No failure |
| Random operations on 80 ids, in four swaps between 4.4.0 and Towline with compaction | No difference, and no refusal by `checkpoint` |
| Random operations on 200 ids and three nodes, through 3.9.1, Towline, 3.9.1, Towline and 4.4.0 | No difference on 4.4.0. At the second swap, 11 ids differ, and the same 11 on the earlier build: former types or deleted offsets return, as [T-1100](../bugs/transactions/T-1100-second-swap-revives-groups.md) describes |

## Verdicts

- **b8a2349b6:** no bug was found. Its only change to an existing test is the extraction of a method.
- **e62660f59:** it fixes its case, which failed on the earlier build and on 0.4.0, and widens the find. It replaces the test that forbade the repair, and an expected failure, with a test of the exact records.
- **4451aa8f3:** no bug was found in the repair of streams groups or in the prediction. Its existing tests only gain assertions. `writesARepairThatStockReplaysAfterCompaction` has no case of a former share group.
- By reading, each commit has a test that fails without it. Those tests were not run against reverted code.

## Leads

- `checkpoint` replays the log as it is, so it cannot predict a failure that needs later compaction.
- A group that goes from KIP-848 through classic to streams and back can leave tombstones of two types after one offset, without any rollback. T-1191 states that limit, and it is a known issue.
- In a rolling upgrade, a 0.4.0 broker that inherits more ids than it would admit could refuse the transactions of existing ids too.
- Clock steps with idle ids, and a repair below the minimum ISR, were not tested.
