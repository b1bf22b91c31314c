# R-10: A new leader reports an old end of partition

- **Found by:** an independent test of replication, and an independent test that checked client histories
- **Symptom:** `kcat -e` exited with status 0 and no record, while ListOffsets gave OFFSET_NOT_AVAILABLE.
- **Cause:** Fetch did not check that the high watermark had reached the start of the leader epoch.
- **Fix:** Until it has, a poll at the end of what its isolation level may read waits, and its response omits the partition. A request
  that opens a session or does not wait gets NOT_LEADER_OR_FOLLOWER without a leader hint. Earlier offsets are served. The first fix always
  gave the error; an independent check found that kafkajs then discards whole responses and reads no other partition.
- **Test:** `ElectableReplicaTest.pollAtAnUnknownEndWaitsWithoutAnError`, `ElectableReplicaTest.newLeaderReportsNoEndBelowAnAcknowledgedRecord`
- **Cost:** Consumers at the end wait until the followers have fetched. If a leader is elected below the minimum ISR with uncommitted
  records, they wait until a follower joins.
