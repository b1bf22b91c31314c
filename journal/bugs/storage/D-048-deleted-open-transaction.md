# D-48: a restart forgot an open transaction whose records were deleted (partly open)

- **Found by:** an independent test of histories.
- **Symptom:** after DeleteRecords, a follower's clean restart and two leader changes, ListOffsets with `read_committed` gave 1, 11 and 1.
- **Cause:** recovery dropped every saved transaction without batches, in case compaction had since removed its marker. Running replicas kept it open.
- **Fix:** it drops one that starts below the start offset only if the log has a gap after the saved state.
- **Test:** `DeletedOpenTransactionTest.keepsTheTransactionOfASavedState`.
- **Cost:** such a recovery reads the batches after the saved state twice. A restart no longer ends a hanging transaction whose records are deleted; `kafka-transactions.sh` aborts it.
- **Second fix:** a new copy, or a crash before the next checkpoint, still forgot one. The start state now has the transactions that are open at its offset.
  A copy from stock takes them from DescribeProducers. A rebuild before a truncation keeps them; no test covers that.
- **Its risk** is a transaction that hangs, because compaction removes its marker before the copy gets there. Compaction passes no open transaction, so a gap ends each one that has no batch in the copy.
  For the same reason, the rule of the first fix forgets none that is open.
- **Tests:** `DeletedOpenTransactionTest.keepsTheTransactionWithoutASavedState`, `.keepsTheTransactionThatAStockLeaderDescribes`, `.endsTheTransactionIfCompactionHasRemovedItsMarker`.
- **Regression:** an independent test found that a 0.2.0 copy read them from row -4, but lacks that rule. Its transaction then hung, also after its upgrade.
  A start state now uses row -8, which 0.2.0 ignores, so that release forgets the transaction as before (`.sendsTheTransactionInARowThatEarlierReleasesIgnore`).
- **Third fix:** `towline-converted-start-state` had no transactions. It now has those that are open at the start offset, unless a batch after their first is missing,
  which could be the marker (`.keepsTheTransactionOfAConvertedStartStateUnlessItsMarkerMayBeMissing`). Without that batch, or the transaction's own, the conversion cannot know, and forgets it.
- **Fourth fix:** each of those replicas, and one that has lost its state files, merges the [state of the other Towline replicas](../../decisions/replication/incomplete-producer-state.md) (`ProducerStateTransferTest.keepsADeletedTransactionOpenUntilItsMarker`).
- **Open:** those cases and a copy from stock without `Read`, if no Towline member of the ISR has the transaction. No fix is exact: their fetch responses report a last stable offset at the start offset, but no producer, so the copy cannot tell which marker ends the transaction.
  A replica that has forgotten the transaction but not its producer also refuses the retry of its deleted batch with `OUT_OF_ORDER_SEQUENCE_NUMBER`.
  Expected to fail: `.keepsTheTransactionAfterACopyWithoutProducerState`.
