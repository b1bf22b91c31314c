# D-39: a former leader kept uncommitted records at the offsets of a lost segment

- **Found by:** an independent test of storage fixes.
- **Symptom:** a leader crashed with unreplicated records. Its successor acknowledged others at those offsets, and lost its first segment. The former leader
  joined the ISR, and served its own records once it led. An all-stock cluster does not.
- **Cause:** only a segment's batches said where its epochs start. The first fix of D-36 reported the filler's end as the end of every earlier epoch, and a
  middle segment's filler extended the previous epoch.
- **Fix:** the checkpoint has each log's epochs, as stock's `leader-epoch-checkpoint` does. The filler has an empty batch at the first offset of each lost epoch.
  Compaction, followers and stock then derive the true epochs from the batches.
- **Test:** `LostSegmentEpochsTest`: `keepsTheEpochStartsOfALostSegment` and `removesTheUncommittedRecordsOfAFormerLeaderAtTheOffsetsOfALostSegment`.
- **Cost:** about 6 bytes in the checkpoint for each epoch of each log. Earlier releases ignore that part.
- **Found by the test of this fix:** [D-44](D-044-marker-in-first-filler.md).
- **Without saved epochs:** the checkpoint lacks the epochs if release 0.2.0 wrote it, and lacks those of the last 5 s before a crash. If their segment is lost before the next start, no
  file of that broker has them. A follower that ends with the segment then sends the same Fetch whether its records are committed or diverged. For a first segment it keeps them.
  So such a log now [leads only by an unclean election](../../decisions/storage/lost-segment-election.md), and that divergence is a part of the accepted loss
  (`LostSegmentEpochsTest.admitsNoDivergedFollowerIfTheCheckpointLacksTheEpochsOfALostSegment`).
