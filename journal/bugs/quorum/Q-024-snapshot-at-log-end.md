# Q-24: a controller that restarts on a snapshot at the log end stays unready

- **Found by:** an independent test of the quorum.
- **Symptom:** Without no-op records, `/ready` answered 503 until the next change.
- **Cause:** Only the delivery of a batch ended the catch-up.
- **Fix:** `CommitDelivery` reports a snapshot that reaches the leader's high watermark.
- **Test:** `RaftDriverTest.reportsSnapshotAtTheLogEndAsCurrent`, `LogFollowerTest.snapshotAtTheHighWatermarkEndsTheCatchUp`.
- **Cost:** None.
- **Same kind:** The authorizer and the registration wait for the same flag.
