# D-67: a stock leader's description includes batches that are then truncated

- **Found by:** `RandomFaultTest` with mixed brokers, on a machine so loaded that retention emptied a log while all brokers restarted.
- **Symptom:** a Towline follower restarted at its stock leader's start offset, joined the ISR, and was elected within a second. 47 records that stock had appended and not acknowledged were truncated.
  Their retries got `UNKNOWN_SERVER_ERROR`. Nothing acknowledged was lost.
- **Cause:** DescribeProducers gives each producer's position at the leader's log end, without offsets. The follower cannot tell which of those batches lie below the start offset.
- **Why the description alone cannot tell:** the follower gets the same answers if that producer's batch was committed and deleted, and the leader's tail belongs to another producer. Storing the retry would then duplicate it
  ([M-33](../migration/M-033-retry-after-copy-from-stock.md)). Stock adds a follower to the ISR at its high watermark, so the follower cannot wait for the tail either.
- **Fix:** after the description, the follower requests the log end, reads the batches above the high watermark, and lowers each position to its producer's first batch there (`UncommittedBatchScan`).
  It reads with replica id -3. On stock 4.4.0, id -2 got nothing above the high watermark. A lost response now repeats the lookup, where it used to count as a description without producers.
- **Tests:** `StartOffsetLookupTest`, and `ProducerStateTest.storesTheRetryOfAnUncommittedBatchThatStockHasDescribed`, which follows the retry to its response.
- **Cost:** one more round trip for each lookup, one for each partition with records and producers, and one for each MiB of uncommitted records.
- **Former limit:** after 64 requests or a failed one, the remaining positions stayed as described. An independent test of the core showed the refusal after one timed-out Fetch.
  A lost response or a transient error now repeats the lookup, and the scan has no request limit. That delays the follower's other partitions of that leader until it has read the uncommitted records.
  Only a permanent error, such as a corrupt batch, leaves positions as described. Tests: `StartOffsetLookupTest.failsIfAResponseOfTheScanIsLost` and `.scansEveryUncommittedBatch`.
