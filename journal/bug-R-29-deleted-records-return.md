# R-29: Deleted records return after a log comparison

- **Found by:** an independent test that checked client histories
- **Symptom:** A replica that was down during DeleteRecords was elected and served the deleted records.
- **Cause:** Logs with equal ends were ranked by assignment order.
- **Fix:** The higher start offset wins among them.
- **Test:** `LogComparisonTest.higherStartOffsetWinsAmongEqualLogs`
- **Cost:** None.
- **Same kind:** Open: a member of the ELR that was down during DeleteRecords is elected without a comparison and still serves those
  records, as on stock. A leader that adopted its followers' start offsets would spread the local retention of stock and 0.2.0 followers.
- **Expected to fail:** `KnownStorageBugsTest.leaderFromTheElrServesNoDeletedRecords`.
