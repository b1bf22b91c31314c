# D-15: ListOffsets MAX_TIMESTAMP gave -1 for a partition with records

**Found by:** an independent test of storage.

**Symptom:** It did so after compaction or a truncation had removed the record with the greatest timestamp.

**Cause:** The search took an index's timestamp for exact. It is an upper bound.

**Fix:** If no record has that timestamp, the segments that can hold the greatest are scanned.

**Test:** `CompactedReplicationTest.findsTheGreatestTimestampAfterCompactionHasEmptiedItsBatch`.

**Cost:** Such a lookup reads whole segments.
