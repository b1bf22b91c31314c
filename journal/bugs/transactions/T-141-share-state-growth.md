# T-141: a share partition's stored state grows behind one locked record

- **Found by:** [an independent test](../../checks/share-and-streams-0.4.0.md).
- **Symptom:** one consumer renewed one lock, while another accepted and rejected 150,000 records in turn. Its rate fell from 5,700 to 1,900 records a second.
- **Cause:** the leader merged adjacent complete offsets only in memory. The coordinator merges only equal states and delivery counts, so each rejection, transaction marker or redelivery added batches,
  which each write sorted on the thread of all share groups. Stock limits the span of offsets, and so the batches.
- **Fix:** the leader writes the whole complete range with its highest state and delivery count, which supersedes the earlier batches (`InFlightRecordsTest.storesAdjacentCompleteOffsetsAsOneBatch`).
  The same run took 15 s instead of 47 s, each once on a busy machine.
