# R-25: Without ELR, a suspicion takes an ISR below the brokers' minimum

- **Found by:** an independent test of replication
- **Symptom:** A short pause caused 5 s of NOT_ENOUGH_REPLICAS.
- **Cause:** The controller used the minimum of its own file.
- **Fix:** Unless the metadata determines the leader's minimum, a suspicion moves only leaderships, and leaders shrink their ISRs
  themselves.
- **Test:** `FailureDetectorTest.shrinksNoIsrWhoseMinimumIsOnlyInTheBrokersFiles`
- **Cost:** In such a cluster, the partitions of a silent leader resume after about 6 s instead of 0.7 s. A cluster default restores that.
