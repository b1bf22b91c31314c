# R-9: A planned election deletes an `acks=1` backlog

- **Found by:** an independent test of replication
- **Symptom:** After the move of a single replica, or the return of a preferred leader, up to 250 of 300 acknowledged records were gone,
  although no leader had failed.
- **Cause:** Below the minimum ISR the high watermark stands still, and a follower joined the ISR at that offset.
- **Fix:** Below the minimum ISR, and while a reassignment removes the leader, a follower joins only with every record that `acks=1` has
  acknowledged. So that it can, `acks=1` then waits for a follower that has caught up within the last second or is proposed.
- **Second fix:** An independent check found that a move which adds two replicas elected the one that had joined first and then lagged.
  While a reassignment removes the leader, `acks=1` now waits for the whole ISR.
- **Test:** `ElectableReplicaTest.leaderThatIsBeingRemovedAcknowledgesOnlyWhatItsIsrHas`,
  `ElectableReplicaTest.followerJoinsBelowTheMinimumIsrOnlyWithEveryAcknowledgedRecord`
- **Cost:** `acks=1` has the latency of replication while such a follower joins. `acks=all` resumes only once the backlog is copied.
- **Same kind:** An election among members of the ISR still loses the `acks=1` records that the new leader has not fetched, as documented. So does a shutdown of the last in-sync replica, which elects from the ELR.
  A
  stock leader admits followers by its own rule.
