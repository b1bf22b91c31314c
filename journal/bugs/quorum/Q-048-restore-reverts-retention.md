# Q-48: a restore deleted records by the backup's retention

- **Found by:** an independent test of operations.
- **Symptom:** `retention.ms` was raised after the backup. After the restore, the leader deleted 10 of 10 records, before an operator could set it again.
- **Cause:** `quorum recover` withdrew the outdated leaders, but the outdated configs took effect at once. `cleanup.policy` and the cluster defaults did too.
- **Fix:** the command sets the cluster default `towline.retention.paused`, under which `TopicPolicy` has no retention limit and nothing old enough to compact.
  Copying the configs from a compared directory was rejected: the comparison is optional, and that directory can be outdated too.
- **Test:** `RestoredMetadataTest.outdatedConfigsDeleteNoRecordsUntilRetentionResumes`, `RetentionTest.deletesNothingWhileRetentionIsPaused`,
  `TombstoneReplicationTest.compactsNothingWhileRetentionIsPaused`.
- **Cost:** one more step in the runbook, also after a change of host names. Disks fill up until then, and 3.9's `kafka-configs` changes cluster defaults
  only through a controller or a current broker, as in [M-19](../migration/M-019-towline-key-breaks-tool.md).
- **Open:** stock and 0.2.0 brokers ignore the key. Only overwriting every topic's configs would stop them, which would destroy the values that the operator must check.
  Expected to fail: `KnownBugsTest`, case `restore-reverts-retention-on-stock`.
