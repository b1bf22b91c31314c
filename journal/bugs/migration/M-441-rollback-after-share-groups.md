# M-441: a rollback failed after share groups had been disabled again

- **Found by:** an independent test of swaps and rollbacks.
- **Symptom:** A controller of 4.0.2 or 3.9.1 exited. A broker of 4.0.2 could not load a partition of `__consumer_offsets`, although `towline checkpoint` had approved.
- **Cause:** The controller replayed the record of the former level. The broker reads the records of share groups with its early-access schemas.
- **Fix:** Every node writes a snapshot as soon as it replays a downgrade of any feature. `towline checkpoint` also runs on controllers, and fails for a feature level, an ACL operation
  or a share group's record that [the target release](../../decisions/controller/values-that-stock-lacks.md) cannot load.
- **Cost:** One snapshot on every node for each downgrade, without the stagger. Up to `metadata.version` 4.0, `checkpoint` reads all of `__consumer_offsets`, and may need `--release`.
- **Tests:** `LogFollowerTest.writesOneSnapshotAfterAFeatureDowngrade` and `FeatureRollbackTest`.
