# M-35: kafkajs and kafka-python failed every send after one refused retry

- **Found by:** an independent test of storage fixes.
- **Symptom:** a response was lost, a stock leader deleted the batch, and the partition moved to a Towline broker. Later sends got UNKNOWN_SERVER_ERROR, also for new records.
- **Cause:** the fix of [M-33](M-033-retry-after-copy-from-stock.md) refuses by sequence, and these clients reuse a failed batch's sequence.
- **Fix:** the refused batch stands in for the deleted one (`RefusedRetries`). A batch with its sequence, another first key or value and no earlier timestamp is appended.
- **Test:** `RestartedSequenceTest.storesOtherRecordsAfterTheRefusedRetryOfABatchThatStockDeleted`. On real processes, both clients got one error and continued.
- **Cost:** about 2 MB for the latest 10,000 refusals of a broker. An application that repeats the failed record gets the error again, since that equals the retry. As in
  [T-37](../transactions/T-037-kafkajs-reused-sequence.md), a concurrent `send` of kafkajs can let the failed one be stored twice.
- **Of the same kind:** kafkajs also stopped if a Towline leader had deleted or compacted its last batch (`.storesOtherRecordsOfKafkajsAfterARefusalOfTheirSequence`).
