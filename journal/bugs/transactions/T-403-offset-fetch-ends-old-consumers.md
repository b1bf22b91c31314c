# T-403: an OffsetFetch error ended Java consumers before 3.9

- **Found by:** an independent test of clients, with one pause of a coordinator.
- **Symptom:** `poll` of kafka-clients 3.8.1 threw "Unexpected error in fetch offset response".
- **Cause:** A failed append fails every waiting request with COORDINATOR_NOT_AVAILABLE, which those clients retry in every other group API.
- **Fix:** OffsetFetch answers NOT_COORDINATOR for every retriable error other than COORDINATOR_LOAD_IN_PROGRESS, as stock does. SyncGroup, Heartbeat, the listings and TxnOffsetCommit already had their conversions.
- **Cost:** One FindCoordinator for each such refusal.
- **Test:** `GroupReadTest.refusesAnOffsetFetchBehindAFailedCommitWithAnErrorThatEveryConsumerRetries`. The fault harness still has no client before 3.9.
