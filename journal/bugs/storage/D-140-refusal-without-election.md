# D-140: a leader refused producers when a follower joined its ISR (fixed)

- **Found by:** an [independent test](../../checks/producers-and-elections-0.4.0.md).
- **Symptom:** six partitions were copied from a stock leader that had deleted records. A later reassignment replaced only their followers. The leaders answered
  `NOT_ENOUGH_REPLICAS`, and kafkajs lost acknowledged records and stored others twice ([T-33](../transactions/T-033-kafkajs-after-leader-move.md)). 0.3.0 and stock gave no error.
  By reading, an all-Towline cluster was exposed too, after a crash had left every replica with an incomplete state.
- **Cause:** a leader with an [incomplete producer state](../../decisions/replication/incomplete-producer-state.md) awaited every member of its current ISR, for `replica.lag.time.max.ms` after the
  start of each leader epoch. The end of a reassignment adds a member and starts an epoch.
- **Fix:** it awaits only the members that have been in the ISR since it became the leader.
- **Rejected:** holding the request would leave a refusal for a transactional batch whose verification overlaps the ISR change.
- **Test:** `ProducerStateTransferTest.leaderAwaitsNoSourceThatJoinsTheIsrAfterItsElection`.
- **Limits:** the refusal remains directly after a real election, where kafkajs already has T-33.
