# M-721: an upgrade restored a deleted group config on one node

- **Found by:** an independent test of recent fixes.
- **Symptom:** A broker had returned from Kafka 3.9.1 to 0.4.0, and a group config was deleted later. After its upgrade only that broker had the value, and no deletion removed it.
- **Cause:** The fix of [M-440](M-440-snapshot-stores-unknown.md) restored every UNKNOWN config. 0.4.0 copies such a record into its own snapshots, and a later deletion leaves no trace.
- **Fix:** The config is restored only from a snapshot of 3.9, which applies later changes to it. Such a snapshot has a ZkMigrationStateRecord, which Towline never writes. Any other snapshot's is dropped, so the node answers as before its upgrade.
- **Cost:** An upgrade no longer repairs a copy that lost the config under 0.4.0.
- **Tests:** `UnknownValuesTest.dropsAGroupConfigThatAnotherReleaseHasOnlyCopied`, and `StockSnapshotTest` for the real snapshots.
- **No general fix exists.** Take a cluster whose every node has returned from 3.9 to 0.4.0, which keeps the config as UNKNOWN. In one history it is then deleted, and in the other it is not.
  Once a snapshot has replaced that part of the log, no byte of any node differs, but the right answers do. With some healthy nodes, the active controller could write its group configs again.
  By reading, that makes the answers equal but not right: an affected controller would spread its deleted value to the healthy nodes, and it cannot know that it is affected. It was not built.
- **Open:** A copy that lost a config under 0.4.0 still lacks it. A deleted one still returns at `metadata.version` 3.3, which has no such record, or if that copy returns to 3.9 before its upgrade.
  The two histories leave equal snapshots, so only a new copy from a healthy node could fix both; that is not built. A node cannot tell whether its source is healthy, because an upgraded source has dropped the UNKNOWN record too, and a voter would have to discard committed metadata for it. Expected to fail: `UnknownValuesTest.copiedGroupConfigMatchesTheLog`.
