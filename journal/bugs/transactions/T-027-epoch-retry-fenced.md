# T-27: a retried InitProducerId is fenced by the next coordinator

- **Found by:** an independent test of suspected bugs.
- **Symptom:** a producer that had asked for its next epoch, and lost the response, got PRODUCER_FENCED after a failover.
- **Cause:** the record did not say whether the epoch came from the same producer or from a successor.
- **Fix:** the previous producer id is stored as -2 in the first case. Stock has no field for this, and replaces that value with its next
  record.
- **Test:** `TransactionCoordinatorTest.repeatsAnEpochIncrementAfterAFailoverOnlyForTheProducerThatAskedForIt`.
- **Cost:** format: that reserved value, in a record of version 1 even at `transaction.version` 0.
- **Of the same kind:** aborts that raise the epoch store it too. When the id is replaced, because its epochs are exhausted or it had expired,
  the record of the state Empty has `-3 - (id << 15 | epoch)` of the replaced identity. After an abort that replaced the id, the old id in
  that field is enough. `TransactionCoordinatorTest` has the three cases.
