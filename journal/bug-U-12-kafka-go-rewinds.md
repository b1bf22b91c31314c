# U-12: kafka-go reread a log that ends with an empty batch

**Found by:** a review of the [journal](missed-tombstones.md#empty-batches).

**Symptom:** At the end of such a log, kafka-go continued at offset 1, and delivered all records again and again until the next append.

**Cause:** After a complete response it continues behind the last batch of which it read a record, and takes 0 if there was none. Today's
compaction leaves a record at the end, but earlier releases and a conversion's fillers may not.

**Fix:** A response with only an empty batch ends with the header of an incomplete one, in the Fetch versions that kafka-go sends (up to 10).
The protocol allows that after any batch. kafka-go then keeps its position, and other consumers advance as before.

**Test:** `CompactedReplicationTest.sendsAConsumerTheLastEmptyBatchOfALogWithoutRecords`.

**Cost:** kafka-go still polls without a pause until the next append, and reports a lag. Only a made-up record would advance it.
