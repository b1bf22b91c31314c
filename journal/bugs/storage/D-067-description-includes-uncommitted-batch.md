# D-67: a stock leader's description includes batches that are then truncated (open)

- **Found by:** `RandomFaultTest` with mixed brokers, on a machine so loaded that retention emptied a log while all brokers restarted.
- **Symptom:** a Towline follower restarted at its stock leader's start offset, joined the ISR, and was elected within a second. 47 records that stock had appended and not acknowledged were truncated.
  Their retries got `UNKNOWN_SERVER_ERROR`. Nothing acknowledged was lost.
- **Cause:** DescribeProducers gives each producer's position at the leader's log end, without offsets. The follower cannot tell which of those batches lie below the start offset.
- **Why it stays open:** the follower gets the same answers if that producer's batch was committed and deleted, and the leader's tail belongs to another producer. Storing the retry would then duplicate it
  ([M-33](../migration/M-033-retry-after-copy-from-stock.md)). Stock adds a follower to the ISR at its high watermark, so the follower cannot wait for the tail either. No code was written.
- **Left to try:** read the tail as a debugging replica before the first fetch, and lower each described position to its producer's first batch there.
- **Expected to fail:** `ProducerStateTest.storesTheRetryOfAnUncommittedBatchThatStockHasDescribed`.
