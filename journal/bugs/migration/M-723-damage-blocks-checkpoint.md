# M-723: one damaged batch blocked a rollback

- **Found by:** an independent test of recent fixes.
- **Symptom:** `towline checkpoint` failed without a remedy at a flipped bit in `__consumer_offsets`.
- **Cause:** The scan of [M-441](M-441-rollback-after-share-groups.md) threw before the directory was released. One failed rewrite also skipped those of all other logs.
- **Fix:** Each check and rewrite is a step of its own, whose failure prints a warning.
- **Cost:** Records of share groups behind the damage are not found.
- **Test:** `FeatureRollbackTest.damagedOffsetsDoNotPreventARollback`.
