# D-29: a swap with a missing segment aborted a committed transaction

**Found by:** an independent test of the fix of [D-14](bug-D-14-missing-marker-segment.md), which caused it.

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
`KnownStorageBugsTest.conversionKeepsACommitWhoseSegmentAndIndexesAreMissing`. Likewise, a `.txnindex` that was deleted with its segment but
without the `.index` looks like a segment that had no abort.
That transaction is then read as committed. Expected to fail: `KnownConversionBugsTest.keepsAnAbortWhoseSegmentAndTransactionIndexAreMissing`.
