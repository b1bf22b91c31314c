# T-73: transactional franz-go gets a fatal sequence error after an abort (narrowed)

- **Found by:** an independent check of producers, five times in two runs with random faults. No record was lost.
- **Symptom:** franz-go 1.22.5, limited to the protocol versions of Kafka 3.6, gets a fatal OUT_OF_ORDER_SEQUENCE_NUMBER in the transaction after an abort.
- **Cause:** a leader that is replaced before it has committed a batch answers NOT_LEADER_OR_FOLLOWER, although its successor may have the batch. franz-go takes that error for "not stored".
  So it drops the batch at an abort or its delivery timeout, and reuses the sequence in the same epoch. It raises the epoch for that only outside transactions.
  The new leader refuses the sequence, as for librdkafka in [T-39](T-039-sequence-of-aborted-batch.md). With `transaction.version` 2 and current protocol versions, each abort raises the epoch.
- **Trace:** three client logs of a run with restarts show that error, the rewound sequence, the abort and the fatal error. A proxy then replaced the answer to one stored batch during an abort, in one run each:

  | Answer | Towline | Stock 4.4.0 |
  |---|---|---|
  | NOT_LEADER_OR_FOLLOWER | The fatal error | The next transaction commits without its record |
  | REQUEST_TIMED_OUT, or unchanged | The next transaction commits | The same |

- **No fix at the new leader:** confirming the batch is stock's loss, and appending it would admit a delayed copy of the aborted batch into the next transaction.
- **Fix:** a deposed leader answers franz-go's transactional batch with REQUEST_TIMED_OUT if it has appended it, so that the client retries until it knows the outcome.
  Other clients keep NOT_LEADER_OR_FOLLOWER, whose leader hint saves them a backoff in every failover. The real client was run only in the trace above, and not against this change.
- **Test:** `RetryComparisonTest.makesFranzGoRetryATransactionalBatchThatTheNextLeaderMayHave`.
- **Open:** franz-go that is [not recognized](T-056-first-batch-without-fingerprint.md), and a stock leader.
  Expected to fail: `KnownCompatibilityBugsTest.acceptsTheTransactionOfFranzGoAfterAnAbortWithARefusedStoredBatch`.
