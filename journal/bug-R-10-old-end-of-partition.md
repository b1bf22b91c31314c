# R-10: A new leader reports an old end of partition

- **Found by:** an independent test of replication, and an independent test that checked client histories
- **Symptom:** `kcat -e` exited with status 0 and no record, while ListOffsets gave OFFSET_NOT_AVAILABLE.
- **Cause:** Fetch did not check that the high watermark had reached the start of the leader epoch.
- **Fix:** Until it has, a consumer at the end of what its isolation level may read gets NOT_LEADER_OR_FOLLOWER without a leader hint, as
  from an unconfirmed leader. Earlier offsets are served.
- **Test:** `ElectableReplicaTest.newLeaderReportsNoEndBelowAnAcknowledgedRecord`
- **Cost:** Consumers at the end retry until the followers have fetched. If a leader is elected below the minimum ISR with uncommitted
  records, they retry until a follower joins.
