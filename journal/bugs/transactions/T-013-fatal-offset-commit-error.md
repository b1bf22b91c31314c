# T-13: a reassignment of `__consumer_offsets` ends old producers

- **Found by:** an independent test of clients.
- **Symptom:** Java producers up to 3.6 failed with "Unexpected error in TxnOffsetCommitResponse".
- **Cause:** a new leader epoch between the verification and the append gives CONCURRENT_TRANSACTIONS, which TxnOffsetCommit passed on.
- **Fix:** it becomes COORDINATOR_LOAD_IN_PROGRESS, or COORDINATOR_NOT_AVAILABLE below version 2.
- **Test:** `CommitHandlersTest`.
- **Cost:** none.
- **Of the same kind:** REQUEST_TIMED_OUT from an append is converted too. The other errors of an append already were.
