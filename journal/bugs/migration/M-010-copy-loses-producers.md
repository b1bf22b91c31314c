# M-10: a new copy of a log that stock compacted lost producer state

**Found by:** an independent test of mixed clusters.

**Symptom:** After it became leader, the replica answered a recent retry with OUT_OF_ORDER_SEQUENCE_NUMBER.

**Cause:** The follower discarded its producers with its log, and stock's compaction keeps only the last batch of each.

**Fix:** The follower keeps them in memory, and continues with them when the copy reaches the end of the discarded log in the same epoch.

**Test:** `CompactedReplicationTest.keepsItsProducersIfItCopiesALogThatStockHasCompacted`.

**Cost:** That state is outside the memory pool during the copy, and a restart meanwhile loses it.
