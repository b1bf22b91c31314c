# R-23: `acks=all` waits 30 s after an election with a cut-off follower

- **Found by:** an independent test of replication
- **Symptom:** Writes waited for `replica.lag.time.max.ms`.
- **Cause:** A follower that had not fetched in the leader's epoch was never timed.
- **Fix:** It is timed from 5 s after the election, which leaves it time to apply the metadata.
- **Test:** `IsolatedBrokerTest.newLeaderExcludesAFollowerThatNeverFetches`
- **Cost:** A follower whose metadata lags by more than that leaves the ISRs that can spare it.
