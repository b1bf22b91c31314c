# R-54: Two replicas that lost their disks in turn decide a log comparison

- **Found by:** seed 5267 of the cluster simulation
- **Symptom:** With `min.insync.replicas=3`, one replica lost its disk while two stayed in sync. After a second lost disk and a power loss, the two empty
  logs were compared and one was elected, before the intact replica had returned.
- **Cause:** An unverified replica counted as complete until the partition could commit again. Two complete replicas suffice only if one of them is intact.
- **Fix:** It stops counting once a leader has an ISR of two.
- **Test:** `LogComparisonTest.unverifiedReplicaStopsCountingOnceTwoOthersAreInSync`
- **Cost:** With a minimum ISR of 3 or more, a comparison can need one more replica.
