# T-57: a gap in one partition's sequences duplicated librdkafka's records in others (open)

- **Found by:** an independent test of operations.
- **Symptom:** after a failover, an idempotent librdkafka 2.14 producer had records stored twice and out of order, with no error. Stock 4.4.0 shows it too.
- **Cause:** a batch got a retriable error, and the next one reached a leader that could append, and got OUT_OF_ORDER_SEQUENCE_NUMBER. librdkafka then raises its epoch for
  all partitions, and resends their stored but unacknowledged batches at sequence 0.
- **First attempt:** it deferred any client's batch whose predecessor the same broker had refused. Under rack failures, librdkafka still raised its epoch once: it sent a batch to the new leader
  just as the former leader refused the predecessor.
- **Second attempt (e4f423fb), undone:** a librdkafka batch after a gap got NOT_ENOUGH_REPLICAS three times before that error. 17 kills of a rack or of all 12 brokers then caused no duplicate.
  But a batch that fails permanently also leaves a gap, which only a new epoch closes. An independent check of producers showed two regressions:
  - With `retries` of 1 or 2, each batch failed before its fourth attempt, so the producer never recovered. After one oversized record or one failed send, every later send or transaction failed.
  - With default retries and batches in flight behind an oversized one, the gap outlasted the abort, and the next transaction failed in 20 of 20 runs.
- **Left to try:** count the deferrals for each gap instead of each batch, and exclude transactional batches and gaps that follow this leader's final refusal. A producer with few retries could still fail more sends than on stock.
  Deferring only behind a retriable error on the same connection is a subset of the first attempt, and was not built.
- **Expected to fail:** `KnownCompatibilityBugsTest.defersABatchOfLibrdkafkaAfterAGap`.
