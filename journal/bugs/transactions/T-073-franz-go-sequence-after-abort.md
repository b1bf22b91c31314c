# T-73: transactional franz-go gets a fatal sequence error after an abort (open)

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

- **Not fixed:** confirming the batch is stock's loss, and appending it would admit a delayed copy of the aborted batch into the next transaction.
- **Left to try:** REQUEST_TIMED_OUT for a batch that the former leader has appended, after which franz-go retries until it knows the outcome. That was not built: it changes the answer in every move of a leader,
  and there was no time to test it with the other clients.
- **Expected to fail:** `KnownCompatibilityBugsTest.acceptsTheTransactionOfFranzGoAfterAnAbortWithARefusedStoredBatch`.
