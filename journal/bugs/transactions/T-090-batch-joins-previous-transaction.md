# T-90: a batch joined the previous transaction when `transaction.version` rose to 2

- **Found by:** an independent test of clients.
- **Symptom:** franz-go lost committed records, or showed aborted ones, without a fault. Stock 4.4.0 does too.
- **Cause:** the client learned the new level after an EndTxn that keeps the epoch, and sent its next batch without AddPartitionsToTxn. The previous marker had not arrived,
  so the leader saw an open transaction of that epoch, and skipped the coordinator.
- **Fix:** a batch that adds its partition skips the coordinator only if this leader has added the partition to the open transaction. The coordinator refuses until the markers are written.
- **Test:** `TransactionalAppendTest.addsNoBatchOfVersion12ToTheEndingTransactionOfAnEarlierVersion`.
- **Cost:** after a change of leader, each open transaction needs one more round trip to its coordinator before it can write there.
- **Of the same kind:** TxnOffsetCommit 5 uses the same check. A stock leader keeps the bug.
