# R-5: A replaced broker process acts for its successor

- **Found by:** an independent test of replication, and one of operations
- **Symptom:** A hung broker resumed after another machine had registered its id. It led the successor's partitions, and its fetches counted
  as the successor's, so acknowledged records were lost.
- **Cause:** The process compared its epoch only with the first image, and leaders compared a follower's epoch only with earlier fetches in
  the same leader epoch.
- **Fix:** A broker whose image has a later registration closes its replicas and exits with status 2, which the systemd unit does not
  restart. A leader refuses a fetch below the registered epoch before it reaches a session, and counts no progress for it.
- **Test:** `ElectableReplicaTest.fetchOfAReplacedProcessAcknowledgesNothing`, `.replacedProcessClosesItsReplicasAndHalts`
- **Cost:** None. On a combined node, the replaced controller exits too.
- **Same kind:** A replaced process that is cut off from the quorum does not learn of its successor. It can still acknowledge where it was
  the only in-sync replica with a minimum ISR of 1; the replacement has then already lost that only copy.
