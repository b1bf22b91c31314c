# D-202: A shorter copy hides a longer one from stock

Fixed.

**Symptom.** The leader changed during an upload. The former leader finished the offsets 0 to 59, and the new one then finished 0 to 19 and continued at 60. A later stock leader answered `OFFSET_OUT_OF_RANGE` for 20 to 59. An all-stock cluster passes.

**Cause.** Stock keeps one copy for each start offset, the latest. Towline took the longest.

**Fix.** Before it finishes an upload, a broker reads the metadata. It discards the upload if it no longer leads, or if a copy has its first record. `TieredStorageTest.finishesOneCopyWhenTheLeaderChangesDuringAnUpload` covers it.

**What remains.** The check and the write are two steps. A former leader's write would have to be delayed past its successor's check, and the two segments would have to end at different offsets. Towline leaders read every record even then.
