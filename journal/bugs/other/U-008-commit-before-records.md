# U-8: a healthy producer gets a fatal INVALID_TXN_STATE

- **Found by:** a load test, once in 54,000 commits.
- **Symptom:** `commitTransaction` failed, and the log had no record of that transaction.
- **Cause:** the Java client's sender can take EndTxn from its queue before the records
  ([transaction-coordinator.md](../../decisions/coordinators/transaction-coordinator.md)). That this caused the one sighting is still inferred.
- **Fix:** the first commit without an open transaction gets CONCURRENT_TRANSACTIONS. The client sends its records before it retries.
- **Test:** `TransactionCoordinatorTest.letsTheRecordsFollowACommitThatOvertookThem`.
- **Cost:** a commit that really is empty fails one retry later.
- **Of the same kind:** if the transaction already has records, the same race commits it without the last ones. No broker can see that.
