# R-42: A stopping leader below its minimum ISR does not wait for the other member

- **Found by:** an independent test that checked client histories
- **Symptom:** With `min.insync.replicas=3`, an ISR of two and a follower that paused for 1 s, SIGTERM of the leader lost 19 of 20 `acks=1` records.
- **Cause:** The wait of [R-9](R-009-acks-one-backlog.md) used the high watermark, and skipped partitions in which that cannot advance.
- **Fix:** There the leader waits until every possible member of the ISR has copied those records, for the same 5 s at most.
- **Test:** `ElectableReplicaTest.stoppingLeaderBelowTheMinimumIsrWaitsUntilTheOtherMemberHasItsBacklog`
- **Cost:** Such a shutdown takes up to 5 s longer.
- **Same kind:** A leader's removal already compares end offsets. For an ISR of one, see [R-31](R-031-shutdown-elects-eligible-replica.md).
- **Open:** A member that lags for over 5 s is still elected without those records. A shutdown must end, and the leader serves no follower
  afterwards, so a longer wait only moves that limit. Once the leader has stopped, only it has those records, so the controller either elects a replica
  without them or elects none. The latter breaks the guarantee that `acks=all` records stay fetchable without any one broker, for records that no guarantee
  covers. Expected to fail: `KnownElectionBugsTest.shutdownElectsNoIsrMemberThatLacksABacklog`.
