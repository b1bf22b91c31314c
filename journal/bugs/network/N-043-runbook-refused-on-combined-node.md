# N-43: a combined node refuses the disk runbook after stock or 0.2.0

- **Found by:** an independent test of operations, from the code. Reproduced on real processes after stock 4.4.0 and after 0.2.0.
- **Symptom:** With `__cluster_metadata-0` moved away as the runbook says, the node exits, and advises restoring an entry of `log.dirs` that never existed.
- **Cause:** Such a directory has no list of directories, so it equals one whose predecessor was removed from `log.dirs` ([D-2](../storage/D-002-moved-metadata-directory.md)).
- **Fix:** The refusal stays, because that other case would start an empty cluster. The message and the runbook now say to set `metadata.log.dir`, with which both nodes
  started and served their records.
- **Test:** `NodeDirectoriesTest.namesTheSettingThatStartsWithoutAMovedMetadataLog`.
- **Cost:** None.
