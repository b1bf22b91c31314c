# N-700: a node counted as caught up before the bootstrap records

- **Found by:** a failure of `MonitoringTest.adminClientThatStartsBeforeTheQuorumWaitsForIt` in CI.
- **Symptom:** just after a new cluster's first election, DescribeCluster got "metadata.version 3.3-IV3 does not support direct connections to controllers", which clients do not retry.
- **Cause:** the first leader commits its control batch before it writes the bootstrap records. Replay had then reached the high watermark, so `LogFollower` reported the empty image as caught up.
  That ended the guard of [N-27](N-027-describe-cluster-before-metadata.md) one commit too early.
- **Of the same kind,** by reading: everything else that waits for that flag. A SCRAM user of `format --add-scram` could be refused, the local Describe APIs could omit bootstrap
  configs and credentials, `/ready` could pass, and plug-ins got the empty image.
- **Fix:** an update is caught up only if its image, outside any transaction, has a `metadata.version`.
- **Cost:** a new cluster's nodes are ready one commit later.
- **Test:** `LogFollowerTest.isNotCaughtUpBeforeTheBootstrapRecordsHaveCommitted`.
