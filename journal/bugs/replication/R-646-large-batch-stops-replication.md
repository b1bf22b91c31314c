# R-646: one accepted batch stops all replication from its leader (one part is open)

- **Found by:** an independent test of the data path.
- **Symptom:** With a raised `max.message.bytes`, a heap of 256 MiB and `towline.network.request.memory.bytes` of 128 MiB, a leader appended a batch of 30 MB and then closed each follower's connection. Its other topics timed out too. A small `-XX:MaxDirectMemorySize` does the same.
- **Cause:** `ValidationBudget.getBatchLimitBytes` uses only `client_traffic`, but `TrafficMemory.reserve` gives a response to a follower at most 7/8 of `cluster_traffic`.
- **Fix:** Such a batch has [memory of its own](../../decisions/replication/large-batches.md), whose size `LeaderAppender` enforces for every append. While it waits for that memory, the response continues with the other partitions, also for a consumer.
  A follower receives only as many large responses at once as fit a quarter of its heap.
- **Cost:** Up to a quarter more direct memory during such transfers.
- **Test:** `LargeBatchTest` and `LargeResponseGateTest`, and `datapath/large-batch-stops-replication` passes.
- **Open:** A stored batch above a quarter of the leader's memory gets KAFKA_STORAGE_ERROR for its partition, and a log line with the remedy. A follower with the same heap needs over twice the batch's size.
  Expected to fail: the last assertion of `LargeBatchTest.failsOnlyThePartitionOfAStoredBatchAboveTheLimit`.
