# R-480: Metadata returned to an earlier leader epoch

- **Found by:** an independent test of the core, after a lead of [R-62](R-062-isolated-leader-names-itself.md).
- **Symptom:** With suspicion disabled, a leader that had been cut off from the controller reported leader epochs 0, 1 and 0 on one connection.
- **Cause:** `SuccessorLookup` reported a successor only while the lease was invalid and the image named this broker. Heartbeats can resume before the metadata does.
- **Fix:** A reported successor holds until the image has its leader epoch. If the image does not list that broker, the partition has no leader in that epoch.
- **Cost:** One check of an empty map for each partition of a Metadata response.
- **Test:** `SuccessorLookupTest.successorOutlastsTheReturnOfTheLease`.
