# R-1: A deposed leader acknowledges under a later minimum ISR

- **Found by:** an independent test that checked client histories
- **Symptom:** A paused leader resumed after its successor was elected and the minimum ISR fell. It acknowledged a record, an offset or a
  transaction commit, and then truncated it.
- **Cause:** `ReplicaRoles` applied the configs of a merged image before its partitions, so the old ISR met the new minimum.
- **Fix:** `PartitionReplica.applyMetadata` takes the state and the policy of one image together. Only partitions with an unchanged state
  get a policy alone.
- **Test:** `ElectableReplicaTest.deposedLeaderAcknowledgesNothingUnderALaterMinimumIsr`
- **Cost:** None.
- **Same kind:** The reverse mismatch, a new ISR with an old minimum, is R-2.
