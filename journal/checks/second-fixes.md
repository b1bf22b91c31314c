# Independent test of the corrections to the first fixes

It ran on 3f6f1356 and 3fea7bf7 with three controllers, for about 15 minutes. It found [D-400](../bugs/storage/D-400-repair-misses-emptied-marker.md), and a further case of [T-385](../bugs/transactions/T-385-position-in-former-log.md).

| Run without a find | Result |
|---|---|
| Rollbacks to stock and to 0.4.0 directly after a share group's reset, and back | 16 of 16 exact deliveries |
| Dead letters under 9 rounds of faults | 50,715 records and 16,925 letters; none missing or repeated after a confirmation |
| Leases beside stock, 0.4.0 and Towline voters | Retention and compaction ran |
| Backlog marks under 18 orderly steps and 2 full stops | None of 238 records lost |
| 42 random repairs of compacted logs | Right final states. Two consumers that read across a repair kept deleted keys, as documented |

## Not tested independently

- Only read: the partial read lease (e2a0eb2e), the exit of a combined node (d19867f2), exemptions by topic (7cbe39c3), the 30 s wait for a marked leader, unreadable sectors, c2443c85 and 78a69bf7.
- Not examined: e4bb4df6, b63a9184, ef5d00d9, 8595cfc5, a77c26f5 and the fix of D-400.
- These changed tests have had no review by someone else: `TombstoneReplicationTest.keepsAPartialCopyOfAnotherHistory*`, which waits longer; two of `SegmentRepairTest`; `CoordinatorRankingTest`; `SuspicionExemptionTest`; and the wait in `OrphanedConfigSwapTest`.

## Leads

- With two replicas and a minimum ISR of 2, an isolated leader renews its read lease without any supporter.
- A retained backlog mark makes `FormerLogs` count a clean election as unclean, which could repeat records after a stock or 0.4.0 leader.
