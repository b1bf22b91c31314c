# R-2: Raising the minimum ISR makes a lagging replica eligible

- **Found by:** an independent test that checked client histories, and an independent test of replication
- **Symptom:** A leader with delayed metadata removed a follower and committed under the old minimum, while the controller put that follower
  in the ELR under the new one. It was elected and lacked a record.
- **Cause:** The leader adopted the ISR from the AlterPartition response, which overtook the ConfigRecord.
- **Fix:** A Towline leader takes its ISR only from the metadata log, under any controller. For stock and 0.2.0 leaders, the controller
  answers a shrink below the minimum with OPERATION_NOT_ATTEMPTED until the sender's heartbeat has passed the last change of a minimum, or
  the activation (`MinIsrChanges`).
- **Test:** `ElectableReplicaTest.leaderThatHasMissedARaisedMinimumIsrCommitsNothingAfterAShrink`,
  `MinIsrChangeTest.refusesAShrinkBelowARaisedMinimumUntilTheLeaderHasAppliedIt`
- **Cost:** A leader whose metadata lags keeps waiting for a removed follower for that long.
- **Same kind:** Enabling the ELR feature replaces the brokers' own minimums, and now counts as a change.
