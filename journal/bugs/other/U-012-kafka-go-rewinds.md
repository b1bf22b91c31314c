# U-12: kafka-go reread a log that ends with an empty batch

**Found by:** a review of the [journal](../../decisions/replication/missed-tombstones.md#empty-batches).

**Symptom:** At the end of such a log, kafka-go continued at offset 1, and delivered all records again and again until the next append.

**Cause:** After a complete response it continues behind the last batch of which it read a record, and takes 0 if there was none. Today's
compaction leaves a record at the end, but earlier releases and a conversion's fillers may not.

**Fix:** A response with only an empty batch ends with the header of an incomplete one, if the request may be kafka-go's: its version is at most
10, and its limits for the response and the partition are equal. The protocol allows that after any batch. kafka-go then keeps its position.

**Test:** `CompactedReplicationTest.sendsAConsumerTheLastEmptyBatchOfALogWithoutRecords`.

**Cost:** kafka-go still polls without a pause until the next append, and reports a lag. Only a made-up record would advance it.

**Found by the test of this fix:** It first went by the version alone, and Sarama took the incomplete batch for one above `Consumer.Fetch.Max`.
Sarama's limit for the response is 100 MiB, so that needs a fetch size of exactly that value now.
