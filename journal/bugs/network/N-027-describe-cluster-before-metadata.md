# N-27: a controller without metadata reported `metadata.version` 3.3-IV3

- **Found by:** a rare failure of `VoterVolumeTest`.
- **Symptom:** an admin client with `bootstrap.controllers` that connected before the first election got UNSUPPORTED_VERSION, which it does not retry.
- **Cause:** DescribeCluster took the version from the empty image.
- **Fix:** until it has caught up, the controller closes the connection instead of refusing, as it does for the other local admin APIs. With a
  snapshot of 3.7 or later it still answers, so that its loggers can be changed without a quorum.
- **Test:** `MonitoringTest.adminClientThatStartsBeforeTheQuorumWaitsForIt`.
- **Cost:** without a quorum, such a client fails at its timeout instead of at once.
- **Of the same kind:** [N-700](N-700-caught-up-before-bootstrap.md). The other version checks run on the active controller, and ApiVersions reports no finalized features for an empty image.
