# T-57: a gap in one partition's sequences duplicated librdkafka's records in others (partly open)

- **Found by:** an independent test of operations.
- **Symptom:** after a failover, an idempotent librdkafka 2.14 producer had records stored twice and out of order, with no error. Stock 4.4.0 shows it too.
- **Cause:** a batch got a retriable error, and the next one reached a leader that could append, and got OUT_OF_ORDER_SEQUENCE_NUMBER. librdkafka then raises its epoch for
  all partitions, and resends their stored but unacknowledged batches at sequence 0.
- **Fix:** a librdkafka batch after a gap gets NOT_ENOUGH_REPLICAS three times before that error, so the client resends the predecessor first. A batch with an earlier
  sequence is not deferred, because its retry could pass for a late one.
- **First attempt:** it deferred any client's batch whose predecessor the same broker had refused. Under rack failures, librdkafka still raised its epoch once: it sent a batch to the new leader
  just as the former leader refused the predecessor.
- **Test:** `ProduceTest.defersABatchOfLibrdkafkaAfterAGap`. On real processes, 17 kills of a rack or of all 12 brokers then caused no sequence error and no duplicate.
- **Cost:** after a real loss, as in an unclean election, librdkafka reports its fatal error three retries later.
- **Open:** librdkafka is recognized by its software name or version, which old releases omit and an application can replace. Those clients, and any on a stock or 0.2.0 leader, get the error at once.
  Expected to fail: `KnownCompatibilityBugsTest.defersABatchOfAnUnrecognizedLibrdkafkaAfterAGap`.
