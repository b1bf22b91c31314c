# D-301: a leader's repair corrupted a running copy

- **Found by:** an independent test of repairs.
- **Symptom:** a new replica kept a deleted key without its tombstone, or took an aborted record for committed.
- **Cause:** a copy may pass gaps because its leader keeps the tombstones and markers that it needs. A repair imported the gaps of a peer, which keeps none for that copy. A coordinator's load had the same exposure.
- **Fix:** a log counts imported compactions. Its leader truncates every follower whose running copy started at a lower count, whether stock or Towline, and `Log.forEachBatch` fails, so that a coordinator loads again.
- **Cost:** the copy waits until the repair is complete, so that it restarts only once. Such a Towline follower keeps its partial copy as a stray, as after any truncation of committed records.
- **Limit:** a consumer that has read a value still misses its tombstone if the damaged batch held the last copy of it. The peer had then kept it for `delete.retention.ms`.
- **Test:** `TombstoneReplicationTest.keepsAKeyDeletedIfTheLeaderRepairsItsTombstoneDuringACopy`, `StockFollowerTest.restartsACopyIfARepairHasRemovedATombstone`, `SegmentRepairTest.failsAScanDuringWhichARepairImportsACompaction`.
