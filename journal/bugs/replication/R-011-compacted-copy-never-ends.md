# R-11: followers of a compacted partition restarted their copy for ever

**Found by:** an independent test of storage.

**Symptom:** After a crash of the leader, the ISR stayed below its minimum, and a follower logged "Copying again" 4,000 times in 50 s.

**Cause:** A copy may pass gaps until it reaches the leader's high watermark. The crash had set that back below the gaps, and it could not
advance without the follower.

**Fix:** A log that was empty in this leader epoch also passes a gap above the leader's high watermark. The leader compacts only below it,
so that gap is older than the copy. Ending the copy at ISR membership would be unsafe: the follower learns of it after the leader has
stopped keeping tombstones.

**Test:** `TombstoneReplicationTest.copiesFromALeaderWhoseCrashHasSetTheHighWatermarkBelowAGap`.

**Cost:** None.
