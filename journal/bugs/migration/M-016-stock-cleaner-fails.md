# M-16: stock cannot compact Towline's transactional offsets

- **Found by:** an independent check of client histories.
- **Symptom:** a stock replica logged "Invalid negative sequence number used", and stopped compacting its partition of `__consumer_offsets`.
- **Cause:** the coordinator wrote no sequence, and stock refuses to rebuild such a batch.
- **Fix:** each batch starts at sequence 0, as on stock, and the leader checks no sequence of these batches.
- **Test:** `TransactionalOffsetsTest.writesTheSequenceThatStocksCompactionNeeds`. `DelayedRequestTest` commits several batches in one
  epoch.
- **Cost:** none.
- **Open:** batches that 0.2.0 wrote remain until all their offsets are replaced and compacted. Nothing is lost, but that stock replica's log grows. No fix was built. Committing those offsets again at a load
  would not suffice, because stock still rebuilds the old batch while only some of the new records are in its cleanable range. Rewriting the batch in each replica's stored log is untried.
  Expected to fail: `ReleasedDataTest.leavesNoTransactionalOffsetWithoutASequence`.
