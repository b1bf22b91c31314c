# R-646: one accepted batch stops all replication from its leader (open)

- **Found by:** an independent test of the data path.
- **Symptom:** With a raised `max.message.bytes`, a heap of 256 MiB and `towline.network.request.memory.bytes` of 128 MiB, a leader appended a batch of 30 MB and then closed each follower's connection. Its other topics timed out too. A small `-XX:MaxDirectMemorySize` does the same.
- **Cause:** `ValidationBudget.getBatchLimitBytes` uses only `client_traffic`, but `TrafficMemory.reserve` gives a response to a follower at most 7/8 of `cluster_traffic`.
- **Fix, not built:** Bound a batch by the cluster's share too. Let one batch exceed a share, or fail only its partition, since a smaller heap can leave such a batch in a log.
- **Test:** `KnownLargeBatchBugsTest.sendsTheLargestAcceptedBatchToAFollower`, expected to fail.
