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

## Review of changed tests

Someone who wrote none of these changes compared them with b64af27d, by reading.

| Test | As strict as before? |
|---|---|
| `KnownStockShareBugsTest` (aa9f5446) | Yes. Only the set-up changed |
| `TransactionalProducer` (73a63b50) | Yes: every send still ends at `delivery.timeout.ms`, and the same errors fail a run. The change left [a narrower race](chance-failures.md#randomfaulttest-under-load) |
| `TieredSwapTest` (4f091752) | Yes. The wait and the assertion are the same, and the deletion is due after 60 of its 120 s |
| `DivergenceOperator` and its test | Stricter. The simulator sends no unclean election any longer, so the deleted test has no subject. The harness sends one only beside a stock replica |
| `KnownListingBugsTest` | Yes. Its two omissions are normal tests in `GroupReadTest` now, and its duplicate is expected to fail there |
| `GroupReadTest` | **No.** After a pause or a restart it demanded each entry once, and now expects duplicates. That follows the product ([T-22](../bugs/transactions/T-022-inexact-listings.md)), so it cannot be restored. One listing was no longer checked for missing entries, and another for foreign ones. Both checks are back |
| `ShareDeliveryTest` | Yes. Its lines moved into helpers, and the set-up repeats a reset on one connection |
| `ReportTest` | Stricter. Both removed cases tested exemptions, which are gone or narrower |
| `AdminOperations` | Stricter. A duplicate error needs a timeout, a closed connection or a stock node. Any connection of that client counts |
| `BrokerLifecycleTest` | Yes. `ControllerUnregistrationTest` has each removed assertion |
| `KnownAdminClientBugsTest` | Stricter. It repeats the race for up to 2 minutes where it skipped, and a new client must succeed |

## Leads

- With two replicas and a minimum ISR of 2, an isolated leader renews its read lease without any supporter.
- A retained backlog mark makes `FormerLogs` count a clean election as unclean, which could repeat records after a stock or 0.4.0 leader.
