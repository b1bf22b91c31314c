# M-16: stock cannot compact Towline's transactional offsets

- **Found by:** an independent check of client histories.
- **Symptom:** a stock replica logged "Invalid negative sequence number used", and stopped compacting its partition of `__consumer_offsets`.
- **Cause:** the coordinator wrote no sequence, and stock refuses to rebuild such a batch.
- **Fix:** each batch starts at sequence 0, as on stock, and the leader checks no sequence of these batches.
- **Test:** `TransactionalOffsetsTest.writesTheSequenceThatStocksCompactionNeeds`. `DelayedRequestTest` commits several batches in one
  epoch.
- **Cost:** none.
- **Of the same kind:** batches that 0.2.0 wrote remain until all their offsets are replaced and compacted; docs/swap.md says so.
