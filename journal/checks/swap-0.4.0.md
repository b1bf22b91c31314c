# Independent test of swaps and rollbacks

It covers 8093ae18, 98bd5c4e, 9f88cebe and 995895c5, on real processes. A power loss was modeled by truncating the files of a killed broker.

## Finds

| Bug | Result, and failed runs | Without the trigger | 0.3.0 | All stock | After the fix |
|---|---|---|---|---|---|
| [D-120](../bugs/storage/D-120-upgrade-discards-converted-log.md) | 0 or 1 of 10 keys; 2 of 2 | 10 | Loses them too | Not applicable | 10; by an unclean election if the leader never answered |
| [D-121](../bugs/storage/D-121-emptied-segment-passes-for-compaction.md) | 5 of 6 records; 2 of 2 | 6 | 6 | 5 | A refusal, and 6 after its remedy |
| [D-122](../bugs/storage/D-122-rollback-merge-drops-deleted-batches.md) | A duplicate; 2 of 2 | None | None | Not run | None |

## No find

- A controller and two brokers were swapped, rolled back and swapped again: 4.4.0 with clean stops, and 4.0.2 and 3.9.1 with killed brokers. After the fixes, 4.4.0 passed with killed brokers.
  Two transactional producers wrote to compacted, copied, formerly compacted and expiring topics. Each broker served the committed keys of the topics without expiry, and no search by timestamp skipped one.
  Only the copy of a formerly compacted topic was refused, and both remedies worked.
- A directory that 0.3.0 converted after a crash kept 10 of 10 keys.
- A merge that exceeded a file size limit did not prevent the rollback.

Combined nodes and orphaned configs were only read. The remedy for a lost transaction marker was not run on real processes.

## New tests without their fixes

`ConversionGapTest.keepsItsWholeLogIfAnotherReplicaLeadsAndFails` fails on the parent of 8093ae18. One build then disabled `GapCheck`, the merge, both refusals for orphaned configs and
the second log end in `ProbeBatch`. The matching tests failed in `ConversionGapTest`, `StockConversionTest`, `LogComparisonTest`, `MissingSegmentSwapTest`, `OrphanedConfigSwapTest` and `RollbackTimestampTest`.

## Changed tests

| Test | Verdict |
|---|---|
| `StockConversionTest` | Weaker for a gap below the cleaner's checkpoint, which is restored. The rest asserts a refusal and its remedy, or tested a removed mechanism |
| `LogComparisonTest` | The deleted tests covered a removed mechanism. The lost tail that remains in D-49 had no expected failure, and now has one in `ConversionGapTest` |
| `MissingMarkerTest`, `ManualDirectoryChangesTest`, `KnownConversionBugsTest`, `KnownStorageBugsTest` | As strict: the deleted variants are now tested refusals |
| `StockFollowerTest`, `OrphanedConfigSwapTest` | As strict |
| `KnownSwapBugsTest` | Its successor runs `checkpoint`, which the procedure now requires |
| The adapted case `conversion-accepts-missing-segment` | As strict: it asserts the refusal, the remedy and all records |
| `UnsyncedGapTest`, and the deleted script of D-28 | Not compared line by line; their mechanism is removed |
