# D-48: a restart forgot an open transaction whose records were deleted (partly open)

- **Found by:** an independent test of histories.
- **Symptom:** after DeleteRecords, a follower's clean restart and two leader changes, ListOffsets with `read_committed` gave 1, 11 and 1.
- **Cause:** recovery dropped every saved transaction without batches, in case compaction had since removed its marker. Running replicas kept it open.
- **Fix:** it drops one that starts below the start offset only if the log has a gap after the saved state.
- **Test:** `DeletedOpenTransactionTest.keepsTheTransactionOfASavedState`.
- **Cost:** such a recovery reads the batches after the saved state twice. A restart no longer ends a hanging transaction whose records are deleted; `kafka-transactions.sh` aborts it.
- **Second fix:** a new copy, or a crash before the next checkpoint, still forgot one. The start state now has row -4 with the transactions that are open at its offset, which release 0.2.0 reads too.
  A copy from stock takes them from DescribeProducers. A rebuild before a truncation keeps them; no test covers that.
- **Its risk** is a transaction that hangs, because compaction removes its marker before the copy gets there. Compaction passes no open transaction, so a gap ends each one that has no batch in the copy.
  For the same reason, the rule of the first fix forgets none that is open.
- **Tests:** `DeletedOpenTransactionTest.keepsTheTransactionWithoutASavedState`, `.keepsTheTransactionThatAStockLeaderDescribes`, `.endsTheTransactionIfCompactionHasRemovedItsMarker`.
- **Open:** a copy from a 0.2.0 leader, or from stock without `Read`. No fix is exact: their fetch responses report a last stable offset at the start offset, but no producer, so the copy cannot tell which marker ends the transaction.
  Expected to fail: `.keepsTheTransactionAfterACopyWithoutProducerState`.
