# D-48: a restart forgot an open transaction whose records were deleted (partly open)

- **Found by:** an independent test of histories.
- **Symptom:** after DeleteRecords, a follower's clean restart and two leader changes, ListOffsets with `read_committed` gave 1, 11 and 1.
- **Cause:** recovery dropped every saved transaction without batches, in case compaction had since removed its marker. Running replicas kept it open.
- **Fix:** it drops one that starts below the start offset only if the log has a gap after the saved state.
- **Test:** `DeletedOpenTransactionTest.keepsTheTransactionOfASavedState`.
- **Cost:** such a recovery reads the batches after the saved state twice. A restart no longer ends a hanging transaction whose records are deleted; `kafka-transactions.sh` aborts it.
- **Still open:** the start state has no open transactions, so a new copy, or a crash before the next checkpoint, still forgets one. So does a compaction after the saved state.
  Adding them to the start state changes its format, and has not been tried. `DeletedOpenTransactionTest.keepsTheTransactionWithoutASavedState` is expected to fail.
