# T-16: a coordinator with lagging metadata discards a commit

- **Found by:** an independent check of client histories.
- **Symptom:** while a topic was re-created, its coordinator returned the old offset, and later deleted an acknowledged new one.
- **Cause:** requests below version 10 name topics, and the coordinator resolved the name in its own image.
- **Fix:** `MetadataLag` compares the image with the quorum before each such fetch, and before a commit if the image is known to lag or has
  been silent for 1 s. It waits 1 s, and then refuses retriably.
- **Test:** `MetadataLagTest`.
- **Cost:** a shared round trip to the controller for those fetches.
- **Of the same kind:** partly open. A commit is still discarded if no fetch precedes it and the lag has given no sign, or if the broker
  reaches no controller. The group then reads those records again. A query for every commit would put 300 brokers' commit rates on the
  controller, and a refusal without a quorum would stop all groups.
- **Expected to fail:** `KnownMetadataLagBugsTest.refusesACommitWhileTheLagIsUndetected`.
