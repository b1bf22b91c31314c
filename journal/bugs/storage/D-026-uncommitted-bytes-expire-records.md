# D-26: uncommitted bytes counted toward `retention.bytes`

**Found by:** an independent test of request histories.

**Symptom:** A cut-off leader received 5 MB that it later truncated, and deleted the 700 KB that were acknowledged.

**Cause:** `Retention` started from the size of the whole log.

**Fix:** It counts only the bytes below the high watermark.

**Test:** `RetentionTest.countsOnlyCommittedBytes`.

**Cost:** None.
