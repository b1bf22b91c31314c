# D-13: a renamed stray inherited the other log's checkpoint

**Found by:** an independent test of storage.

**Symptom:** Compaction skipped a value and removed its tombstone. A stray could also lose its last batch, or all below the other log's
start offset.

**Cause:** Recovery could not tell the stray from the log that the checkpoint describes.

**Fix:** A log that becomes a stray gets a `StrayMarker`, with which recovery ignores the checkpoint. Any other mismatch resets the
compaction progress.

**Test:** `ManualDirectoryChangesTest.takesNothingFromTheCheckpointForAStrayThatIsRenamedBack`.

**Cost:** A new file in strays.

**Of the same kind:** A stray of an earlier release had no marker. The first start adds one with start offset 0.
