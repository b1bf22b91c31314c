# D-202: A shorter copy hides a longer one from stock

Fixed.

**Symptom.** The leader changed during an upload. The former leader finished the offsets 0 to 59, and the new one then finished 0 to 19 and continued at 60. A later stock leader answered `OFFSET_OUT_OF_RANGE` for 20 to 59. An all-stock cluster passes.

**Cause.** Stock keeps one copy for each start offset, the latest. Towline took the longest.

**Fix.** Before it finishes an upload, a broker reads the metadata. It discards the upload if it no longer leads, or if a copy has its first record. `TieredStorageTest.finishesOneCopyWhenTheLeaderChangesDuringAnUpload` covers it.

The check and the write are two steps, and a write can be delayed between them. So a copy that is finished after a longer one is withdrawn, by its uploader or by a Towline leader:
one batch repeats the longer copy's state, which stock accepts, and starts the shorter one's deletion. `StockLeaderRepairTest` covers that on a stock leader.

**The interval.** Between the delayed write and the withdrawal, a stock leader can still give that error. The uploader withdraws its copy as soon as it reads its own write.
The topic has no conditional write. By its source, a deposed stock leader's write has the same effect and is never withdrawn; that was not run.
