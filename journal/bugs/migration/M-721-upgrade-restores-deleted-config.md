# M-721: an upgrade restored a deleted group config on one node

- **Found by:** an independent test of recent fixes.
- **Symptom:** A broker had returned from Kafka 3.9.1 to 0.4.0, and a group config was deleted later. After its upgrade only that broker had the value, and no deletion removed it.
- **Cause:** The fix of [M-440](M-440-snapshot-stores-unknown.md) restored every UNKNOWN config. 0.4.0 copies such a record into its own snapshots, and a later deletion leaves no trace.
- **Fix:** The config is restored only from a snapshot of 3.9, which applies later changes to it. Such a snapshot has a ZkMigrationStateRecord, which Towline never writes. Any other snapshot's is dropped, so the node answers as before its upgrade.
- **Cost:** An upgrade no longer repairs a copy that lost the config under 0.4.0.
- **Tests:** `UnknownValuesTest.dropsAGroupConfigThatAnotherReleaseHasOnlyCopied`, and `StockSnapshotTest` for the real snapshots.
- **Open:** A copy that lost a config under 0.4.0 still lacks it. A deleted one still returns at `metadata.version` 3.3, which has no such record, or if that copy returns to 3.9 before its upgrade.
  The two histories leave equal snapshots, so only a new copy from a healthy node could fix both; that is not built. A node cannot tell whether its source is healthy, because an upgraded source has dropped the UNKNOWN record too, and a voter would have to discard committed metadata for it. Expected to fail: `UnknownValuesTest.copiedGroupConfigMatchesTheLog`.
