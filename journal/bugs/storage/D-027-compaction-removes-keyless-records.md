# D-27: compaction removed records without a key

**Found by:** an independent test of request histories.

**Symptom:** After `cleanup.policy` changed to `compact`, earlier records without a key were gone.

**Cause:** `RecordFilter` dropped them, as stock does.

**Fix:** It keeps them.

**Test:** `CompactedReplicationTest.keepsRecordsWithoutAKey`.

**Cost:** They stay until retention or DeleteRecords removes them. A stock replica still drops them.

**Of the same kind:** This was the last way in which Towline's compaction left an empty batch at the end of a log, on which kafka-go loops
(U-12). A log that stock or an earlier release left so stays so until its next append.
