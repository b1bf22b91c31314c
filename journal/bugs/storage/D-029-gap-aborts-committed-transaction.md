# D-29: a swap with a missing segment aborted a committed transaction

**Found by:** an independent test of the fix of [D-14](D-014-missing-marker-segment.md), which caused it.

**Symptom:** 10 of 40 remaining records of a committed transaction were readable, although its marker was intact.

**Cause:** `MissingMarkers` had no saved outcome for a converted log, and aborted every transaction that was open at the gap.

**Fix:** The conversion decides, while stock's files exist (`GapMarkers`). The producer snapshot after the gap shows which transactions
continue, and those get no marker. The `.txnindex` files show the aborts. Any other transaction committed, if the missing segment's
`.index` shows that its indexes were left in place.

**Test:** `MissingMarkerTest`: `takesTheOutcomesFromStocksFiles` and `keepsATransactionThatSpansAMissingSegmentWhoseIndexesAreMissingToo`.

**Cost:** The conversion reads the log before each missing segment. A filler that needs no marker has the base timestamp -2.

**Of the same kind:** In a log that lacked a segment, a transaction that spanned a gap of compaction was aborted too. Those fillers now have
that base timestamp.

**No fix is possible** if the marker's segment is deleted together with its indexes, and no other replica has it. A commit and an abort
then leave the same files. Towline aborts, since a reader can notice missing records but not aborted ones.

**No fix is possible** either if an abort's `.log` and `.txnindex` are deleted but its `.index` remains. Stock creates a `.txnindex` only at a segment's first abort,
so this leaves the same files as a commit whose `.log` alone is deleted. On stock 4.4.0, one transaction was committed and in a second run aborted, with the marker in its own segment.
Apart from those two files, both partition directories had the same file names and sizes, and the snapshots and indexes differed only in timestamps and checksums:

- A producer snapshot has the marker's time and coordinator epoch, but not its type.
- Both markers take 78 bytes, so no position in an `.index` differs.
- The last stable offset in a later `.txnindex` does not depend on the outcome.
- `__transaction_state` is usually on other brokers, has no offsets, and after compaction has only each id's latest state.

Any rule is thus wrong for one of the two histories. Towline commits, which is right after the loss of one file. Aborting would bring back this bug for that case, to
protect against the loss of exactly two files.

## Closed after release 0.3.0

Since any outcome can be wrong, the conversion now chooses none. By [the rule for gaps](../../decisions/storage/conversion-gaps.md) it refuses the log, also with the override. `GapMarkers` and its test are gone.
Tests: `ConversionGapTest.neverGuessesTheOutcomeOfALostMarker` and `.convertsALogOnceTheRecordsBeforeALostMarkerAreDeleted`.
