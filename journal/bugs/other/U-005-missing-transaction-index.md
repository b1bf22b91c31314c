# U-5: a swap with a missing `.txnindex` exposed aborted records

**Found by:** a review of the journal.

**Symptom:** In the simulator, `read_committed` returned an aborted record after the conversion.

**Cause:** An absent file looks like a segment without aborts.

**Fix:** Stock's indexes no longer prove a commit. The converted offsets are stored as unverified. Before a `read_committed` response has a
transactional batch from there, and before compaction, `AbortScan` reads on to the markers of those transactions and adds the aborts.

The first fix scanned a transactional partition without any abort at start-up. It missed a partition that had lost only some of the files,
or whose producers had expired. Scanning every partition at start-up would take hours on a large broker.

**Test:** `ConvertedLogTest`: `hidesAbortedRecordsIfOneOfTwoTransactionIndexesIsMissing`, and `servesTheSameStateWhicheverFileIsDamaged`.

**Cost:** Converted transactional records are read once more at their first `read_committed` use, and a compacted log at its first
compaction. That read fails while a damaged batch precedes the marker. The scan at start-up is gone.
