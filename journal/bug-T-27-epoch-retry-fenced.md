# T-27: a retried InitProducerId is fenced by the next coordinator

- **Found by:** an independent test of suspected bugs.
- **Symptom:** a producer that had asked for its next epoch, and lost the response, got PRODUCER_FENCED after a failover.
- **Cause:** the record did not say whether the epoch came from the same producer or from a successor.
- **Fix:** the previous producer id is stored as -2 in the first case. Stock has no field for this, and replaces that value with its next
  record.
- **Test:** `TransactionCoordinatorTest.repeatsAnEpochIncrementAfterAFailoverOnlyForTheProducerThatAskedForIt`.
- **Cost:** format: that reserved value, in a record of version 1 even at `transaction.version` 0.
- **Of the same kind:** aborts that raise the epoch store it too. When the epochs of a producer id are exhausted the field holds the old id,
  so that one retry is still fenced.
- **Expected to fail:** `KnownCoordinatorBugsTest.repeatsTheReplacementOfAnExhaustedProducerIdAfterAFailover`.
