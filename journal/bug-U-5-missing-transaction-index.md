# U-5: a swap with a missing `.txnindex` exposed aborted records

**Found by:** a review of the journal.

**Symptom:** In the simulator, `read_committed` returned an aborted record after the conversion.

**Cause:** An absent file looks like a segment without aborts.

**Fix:** A partition with transactional producers and no aborted transaction is scanned.

**Test:** `ConvertedLogTest.servesTheSameStateWhicheverFileIsDamaged`, row `.txnindex, delete`.

**Cost:** The first start reads every transactional partition that has no abort.

**Of the same kind:** Still open, as on stock: only some of the files were deleted, or all transactional producers have expired. Only a scan
of every partition would find that.

**Expected to fail:** `KnownStorageBugsTest.conversionHidesAbortedRecordsIfOneOfTwoTransactionIndexesIsMissing`.
