# D-303: a damaged batch length stalled consumers or ended the broker

- **Found by:** an independent test of the data path.
- **Symptom:** with a length that fitted the segment but not the heap, every Fetch was empty without an error, and a search by timestamp caused an `OutOfMemoryError`.
- **Cause:** `SegmentScanner` allocated the length before any checksum confirmed it.
- **Fix:** it verifies a batch above 4 MiB in chunks first, in reads and in recovery.
- **Cost:** such a batch is read twice from its file.
- **Test:** `SegmentRepairTest.allocatesNoDamagedLength`.
