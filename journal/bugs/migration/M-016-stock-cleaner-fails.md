# M-16: stock cannot compact Towline's transactional offsets

- **Found by:** an independent check of client histories.
- **Symptom:** a stock replica logged "Invalid negative sequence number used", and stopped compacting its partition of `__consumer_offsets`.
- **Cause:** the coordinator wrote no sequence, and stock refuses to rebuild such a batch.
- **Fix:** each batch starts at sequence 0, as on stock, and the leader checks no sequence of these batches.
- **Test:** `TransactionalOffsetsTest.writesTheSequenceThatStocksCompactionNeeds`. `DelayedRequestTest` commits several batches in one
  epoch.
- **Cost:** none.
- **Second fix:** `towline checkpoint` rewrites each segment that has a batch of 0.2.0, with sequence 0. That needs the segment's size as free space, and those bytes then differ from the other replicas'.
  Committing the offsets again at a load would not suffice, because stock still rebuilds the old batch while only some of the new records are in its cleanable range.
- **Open:** a stock broker that copies such a batch from a Towline leader, or starts without `checkpoint`, still has it until its offsets are replaced and compacted. Nothing is lost, but that replica's log grows.
  The rewrite needs an idle log, and a running leader's would change bytes that its followers have.
  `ReleasedDataTest.leavesNoTransactionalOffsetWithoutASequence` tests the rewrite, and its last assertion is expected to fail.
