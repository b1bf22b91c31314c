# T-57: a gap in one partition's sequences duplicated librdkafka's records in others (partly open)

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
- **Fix:** such a batch gets LEADER_NOT_AVAILABLE, which librdkafka does not count against `retries`. That happens twice for a batch and ten times for a gap; a retriable refusal of the missing batch resets both counts.
  Transactional batches are excluded: their error causes an abort and no duplicate. A custom software name is recognized by the leader epoch 0 in the batch header.
- **Tests:** `SequenceGapTest` and `ProducerRecognitionTest`. On real processes with librdkafka 2.14.1:

  | Case | Before | After |
  |---|---|---|
  | Six producers, 12 kills, pauses and stops of three brokers, one run each | 2 sequence errors, 7 duplicates in 170,715 records | None in 154,622 |
  | A proxy times out one partition's stored batch and refuses another's, also with a custom software name | A duplicate in 4 of 5 runs | None in 5 |
  | `retries` of 1 or 2, after an oversized record or a failed send | Later sends succeed | The same |
  | The transaction after one with batches behind an oversized one | 0 of 20 fail | The same |

- **Cost:** two more backoffs before the new epoch after a send that used up its retries: the next send took 0.35 s instead of 0.12 s. A fatal error after a real loss comes as much later.
  Another client with an unknown software name and that header gets the deferrals too, and may count them as retries.
- **Regression, open:** an independent check of producers found that the send after one that used up its retries times out if `message.timeout.ms` is at most about twice the backoff.
  That happened in 6 of 6 runs with backoffs of 1, 2 and 3 s and timeouts of 2, 4 and 5 s, and in none before the fix. The record is not stored, and later sends succeed.
  - A proxy that turned the second deferral into the sequence error still left the timeout in 2 of 6 runs. A single deferral would also cover fewer failovers, so it was not adopted.
  - The request equals one that has overtaken its predecessor's retry, and carries neither setting. So every deferral exceeds some timeout.
  - The fix stays: the old bug stored silent duplicates in an ordinary failover with default settings, and this is a visible error, after another, far from the defaults of 300 s and 100 ms.

  Expected to fail: `KnownCompatibilityBugsTest.refusesABatchOfLibrdkafkaAtOnceAfterAPermanentGap`.
- **Open:** a stock or 0.2.0 leader gives the error at once. So does Towline to a client without a software name, whose batches equal those of clients that count every retry, as in the first regression.
  Expected to fail: `KnownCompatibilityBugsTest.defersABatchOfAnUnrecognizedLibrdkafkaAfterAGap`.
  librdkafka also raises its epoch after a permanent failure. No answer prevents that, and the resent batches then equal new ones with the same records.
