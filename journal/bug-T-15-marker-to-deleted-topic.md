# T-15: a commit marker goes to a re-created topic's predecessor

- **Found by:** an independent test of earlier leads.
- **Symptom:** a committed record stayed unreadable, and the producer's next abort discarded it.
- **Cause:** transactions name topics. A coordinator with lagging metadata accepted the new topic's partition, and wrote the marker to its
  own replica of the deleted one.
- **Fix:** the coordinator refuses an addition or verification, retriably, from a broker outside the partition's ISR in its image. If that
  broker is in the old ISR, the old topic cannot commit a marker without it.
- **Test:** `PartitionAdditionsTest`.
- **Cost:** after an election from outside the ISR, a transaction waits until its coordinator has seen that.
- **Of the same kind:** a stock leader's request does not name its broker, so it is not checked.
- **Expected to fail:** `KnownAdditionBugsTest.refusesAStockLeaderThatIsNotInSyncInTheCoordinatorsImage`.
