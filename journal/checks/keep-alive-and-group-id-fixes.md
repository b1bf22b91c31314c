# Independent test of the fixes of reused group ids, DeleteRecords and keep-alive

An independent test read four changes and ran them on real processes on one machine. It has one find, which needs a rollback and an upgrade.

## Find: an upgrade erases the positions of a share group that 0.4.0 revived

Use a share group on 0.4.0, and roll the broker back to 3.9.1. Use the id with a classic consumer, delete that group, and swap to 0.4.0, which serves the share group again.
Consume up to offset 2, produce two records, and upgrade. The group then has no positions and starts at the end, so it never delivers those records. That breaks SG1.

It happened in 2 of 2 runs. Two controls passed: another id on 3.9.1, and a restart of 0.4.0 in place of the upgrade.

The classic group's tombstone outdates the record of the share group's initialized topics, which 0.4.0 does not write again. The load deletes that record, and logs nothing.
[T-1100](../bugs/transactions/T-1100-second-swap-revives-groups.md) predicted this by reading. At the time of the test, the known issues did not have it.

## Runs

| Run | Result |
|---|---|
| Three combined nodes, random operations of four group types on 200 ids, with compaction: 0.4.0 twice, this build, 0.4.0, this build, 4.4.0. Two coordinators are killed at each start of this build | No group differs in 5 steps |
| The same without forced compaction: 3.9.1, this build, 3.9.1, this build twice, 4.4.0 | 7 groups differ after the second swap. No member joined 5 of them on 3.9.1, and 2 regained a transactional offset that had been deleted there. T-1100 has both. None differs in the other steps |
| One node, 80 ids that 0.4.0 revived after a rollback, and an upgrade | 11 and 12 groups differ in two runs. The 12 were examined: 11 have fewer members, 1 is the classic group of 3.9.1, and all keep their offsets. By reading, the dropped members predate the rollback. One difference after a first swap from 3.9.1 was not examined |
| `checkpoint --release 4.0` after the first of those, then 4.0.2 | It names exactly the 33 of 40 partitions that 4.0.2 cannot load. It passed before 5 other rollbacks, which all worked |
| Repairs of 6 groups of 400 KB in one partition | All members stay, also after a restart and on 4.4.0. The restart writes nothing |
| 35 power losses of both brokers during DeleteRecords, with 1,234 directory moves; 13 of them with two replicas and a producer | No partition starts below its acknowledged offset, after 48,776 acknowledgements |
| 90 s of a recorded history with mutual TLS and 9 faults: power losses, packet loss, resets, pauses and a kill | No violation, also in 528 lookups by timestamp |
| A rejection of 1 s between a leader and its followers, with SASL, twice | The next write takes under 0.1 s |

## Verdicts

| Change | Verdict | Tests |
|---|---|---|
| Reused group ids | Holds, apart from the find | Adds tests. `StockGroupReplay` has one, but its use by `checkpoint` has none |
| DeleteRecords and searches by directory | Holds. The response already waits for the durable start offset | The edits to existing tests only pass an executor, or extract one. The search has a new test; the removed sync has none |
| Keep-alive | Holds | Adds tests |
| A stock leader's denial in the warning | Only read; no defect | The edited test gains an assertion. No test covers the warning itself |

No test was run against a reverted fix.

## Leads

- By reading, a streams group that 0.4.0 revived loses its topology record in the same way, and its members must join again.
- The kills followed the first loads by up to 100 ms, but nothing shows that one hit an uncommitted repair.
- Not run: a repair below the minimum ISR or on a full disk, keep-alive on a rate-limited link or during a forwarded request, and searches beside a stalled directory.
