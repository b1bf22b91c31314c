# R-1130: a removed replica stays reachable, with its producer state

- **Found by:** an [independent test of the limits](../../checks/limits-and-soak.md).
- **Symptom:** without a fault, brokers of 256 MiB exited with an OutOfMemoryError after 24 short-lived topics that 2,000 producers had written.
- **Cause:** `FailoverRequests` kept its last 1,000 followed partitions until a mass failover, and no memory owner counts a removed replica.
  With that fixed, heap dumps of two brokers under the soak's load showed one more holder: the timer of `ReplicaWaiters` kept 66 and 68 former leaders until their last producer's request timeout, which the client chooses.
- **Fix:** a partition leaves `FailoverRequests` when it leaves its fetcher. The timer refers to its replica weakly.
- **Other holders:** the store keeps a log until its directory is released. By reading, an abandoned fetch session keeps its replicas for two minutes, and a log that reuses an unreleased directory keeps its one predecessor until its first write to disk.
- **Cost:** one lock acquisition for each partition that leaves a fetcher.
- **Test:** `RemovedReplicaTest`, for a deleted topic, a reassigned follower and a reassigned leader.
- **Rerun:** the case passed its 32 rounds once, with 12 to 34 MiB live in the last samples. After 390 s of the soak, a broker's heap had 66 replicas instead of about 1,100.
