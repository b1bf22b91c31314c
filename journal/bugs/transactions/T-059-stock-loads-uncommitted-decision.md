# T-59: a stock coordinator acts on a decision that is not committed (open)

- **Found by:** an independent check of client histories. It is stock's KAFKA-21349, and an all-stock cluster shares it.
- **Symptom:** an abort reached two of three replicas of `__transaction_state`. The second one became the coordinator and sent its markers. The third one then
  became the coordinator, and confirmed the producer's commit. `read_committed` got nothing.
- **Cause:** stock loads its log to the end, above the high watermark. A Towline coordinator waits for the commit (`ReplicaCoordinatorLog.awaitCommit`).
- **Why it stays open:** the markers are valid requests from the current coordinator, and do not name the offset of their decision, so a Towline leader cannot check them. The
  controller does not know the ends of in-sync logs, and must elect one when a leader fails. The fix is in no release of stock.
  `preflight` and `status` advise moving the topic to Towline brokers.
- **Test:** `KnownBugsTest`, case `stock-coordinator-loads-uncommitted-abort`.
