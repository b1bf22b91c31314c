# R-18: CreateTopics gets a final error while every broker is fenced (open)

- **Found by:** an independent test with random faults
- **Symptom:** The answer is INVALID_REPLICATION_FACTOR, as on stock. That error is not retriable, although the condition is temporary.
- **Cause:** `ReplicaPlacer` has the same error for no unfenced broker as for too few registered ones.
- **Fix:** None. It needs a retriable error that every client handles.
- **Expected to fail:** `KnownTopicBugsTest.creationGetsNoFinalErrorWhileEveryBrokerIsFenced`.
- **Same kind:** Every broker is shutting down.
