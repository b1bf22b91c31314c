# D-50: a state that ended inside a lost segment gave replicas different transaction outcomes

- **Found by:** an independent test of storage.
- **Symptom:** the leader's `read_committed` stalled, and returned an aborted record after its producer's next commit. A new replica aborted a transaction that the leader had committed.
- **Cause:** `MissingMarkers` ignored a state that did not cover the whole gap, and wrote aborts. Recovery still used that state, and skipped the restored markers below its offset.
- **Fix:** the markers get the outcomes that the state has. If a replay starts in a lost segment, the transactions before it are read from the log, as on a new replica.
- **Test:** `MissingMarkerTest.givesEveryReplicaTheOutcomesOfAStateThatEndsInsideTheGap`.
- **Cost:** each start reads the log before the gap, until a later state is saved.
