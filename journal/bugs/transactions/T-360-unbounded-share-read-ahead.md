# T-360: one share consumer with a backlog ends brokers

- **Found by:** independent tests of share groups and of the limits.
- **Symptom:** one Java consumer on 540 KB in each of 1,200 partitions ended a broker of 512 MiB, and at 256 MiB all three in turn. With 400 partitions at 1 GiB, no consumer of any group could join.
- **Cause:** a fetch read 512 KiB of every partition, and counted each read only when it had ended. It counted them toward `group_state`, and nothing evicted them.
- **Fix:** the read-ahead has its own evictable pool, and reserves before a read starts. A fetch loads only as many partitions as can fill its response. See [the decision](../../decisions/coordinators/share-read-ahead.md).
- **Cost:** a read from the disk follows the round trip to the share coordinator, which it used to overlap. A response is at most about 1/256 of the heap. `fetch_sessions` has 1/32 of the heap instead of 1/16.
- **Test:** `ShareDeliveryTest.deliversABacklogThatExceedsTheReadAheadMemory`.
- **Of the same kind:** a fetch kept a partition's NOT_LEADER_OR_FOLLOWER beside a later delivery, which a client drops. A delivery now replaces the error. This was found by reading, and has no test.
