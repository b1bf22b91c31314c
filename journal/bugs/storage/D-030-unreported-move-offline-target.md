# D-30: a sole replica started empty beside its offline directory

**Found by:** an independent review of the storage code.

**Symptom:** In the simulator, a broker moved a partition's only replica, stopped before the controller knew, and started with the target offline.
It led with an empty log. The records would have become a stray at the directory's return.

**Cause:** The metadata named an online directory, so the absent log was taken for a new one.

**Fix:** A broker that starts with an offline directory creates no log for a partition that it lacks and that no other broker leads. It
does once another broker leads, or after a start without an offline directory.

**Test:** `ReplicaMovesTest.createsNoEmptyLogForTheOnlyCompleteReplicaIfItsUnreportedTargetIsOffline`.

**Cost:** A leaderless partition that was assigned just before the broker stopped can wait for that directory too.

**Of the same kind:** A new replica whose directory was never reported.

**Found by the test of this fix:** It first covered only a sole replica or ISR member. With eligible leader replicas the last member leaves the ISR,
so it offered an empty log to the comparison, and an acknowledged record became a stray.
After an operator's move, recovery also left an empty log in the source. While a directory is offline, such a log now counts as absent
(`ReplicaMovesTest.offersNoEmptyLogIfItsDirectoryMayHaveBeenMovedToAnOfflineOne`).

An independent test of operations then found that a log comparison waited for such a replica for ever, and that an unclean election chose it. Outside the ISR and the eligible
replicas, the broker now reports its directory as lost, so it counts as absent. If the broker restarts before another leads, the replica stays offline until the directory is repaired
or removed. `ReplicaMovesTest.reportsAnUnavailableLogAsLostUntilAnotherBrokerLeads`.
