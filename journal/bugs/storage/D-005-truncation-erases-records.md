# D-5: a truncation erased committed records without a copy

**Found by:** an independent test of operations, and a design review.

**Symptom:** An operator renamed the strays of two replicas back, one broker at a time, as the manual said. Each started as the follower of
an empty leader and erased its log.

**Cause:** An adopted log has no high watermark, and a truncation kept nothing even below one. The manual did not say to stop all replicas.

**Fix:** Before a follower removes records below its high watermark, or any of an adopted log that no high watermark has confirmed,
`StrayCopy` writes them to a stray and logs an error. The follower repeats its fetch until that is durable. The procedure now stops all
replicas first.

**Test:** `ManualDirectoryChangesTest`: `keepsARestoredDirectoryThatAnEmptyLeaderTruncates`,
`keepsTheCommittedRecordsThatAnUncleanLeaderLacks`, `keepsItsRecordsIfItCopiesAgainFromALeaderThatLacksSegments` and
`keepsAnUnassignedReplicaIfThePartitionHasNoLeaderWhileItRuns`.

**Cost:** After an unclean election, a follower rejoins only after the copy, and the stray takes space. If it does not fit, the directory
goes offline.

**Of the same kind:** A running broker deleted every reassigned replica; it now follows the rule of start-up. A copy that restarts at a gap
keeps a stray too.

In a compacted topic the leader should have the same records, compacted, and a permanent stray after every long outage would double the broker's
disk use. There the stray stays until the new copy has passed its end without a filler, and in the same history (`DiscardedLog`); otherwise it
stays for good, with an error. That costs one more write of the log. While such strays would take over half of the free
space, the follower logs an error and keeps its log, since a full volume would take all its replicas offline. The partition then lacks this replica until
space is free. `TombstoneReplicationTest`: `keepsADiscardedLog*` and `keepsItsLogUntilTheVolumeHasSpaceForAStray`.

A review of every removal of records found four more without a copy.

| Removal | Fix | Test |
|---|---|---|
| The leader's compaction dropped the filler of a missing segment, so a new copy took the loss for compaction | Compaction keeps such fillers. Every later new copy of that partition keeps its stray | `keepsADiscardedLogIfItsLeaderHasCompactedSinceItLostASegment` |
| A partial new copy with an unclean leader's records was restarted | It gets its own stray | `keepsAPartialCopyOfAnotherHistoryBeforeItCopiesAgain` |
| A repair took a replica's filler for compaction, and replaced valid batches | The old segment becomes a stray | `SegmentRepairTest.keepsTheSegmentAsAStrayIfTheCopyHasLostItsRecords` |
| A conversion after a crash cut a segment at a damaged batch below the high watermark | The tail becomes a stray | `StockConversionTest.keepsTheCommittedBatchesAfterAnInvalidOneAsAStray` |

**Found by the test of this fix:** A reassignment deleted a log during its stray copy; the whole log now becomes a stray
(`keepsAReplicaThatIsReassignedBeforeItsStrayCopyIsWritten`). A compacted topic also keeps a stray if the gap ends in the filler of a
missing segment.

The temporary stray stayed for good after a deletion, a reassignment or a move during the new copy, and its space stayed reserved. It now follows its log
(`TombstoneReplicationTest.removesADiscardedLogAfterAChangeDuringTheNewCopy`).
