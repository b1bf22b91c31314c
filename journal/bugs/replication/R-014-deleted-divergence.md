# R-14: DeleteRecords inside a diverged tail

**Found by:** independent tests of replication and storage.

**Symptom:** A former leader never rejoined, or it rejoined with the producer state of its diverged records and confirmed a retry that no
log held.

**Cause:** A leader has no epochs below its start offset, so it takes any log that ends there for a match.

**Fix:** A follower in that position, whose records no response of this leader epoch has confirmed, asks for OFFSET_OUT_OF_RANGE and
restarts with the leader's producer state. The leader cannot send that error by itself: stock and 0.2.0 followers would repeat the fetch for
ever. Truncating first would leave an in-sync replica below the high watermark.

**Test:** `DeletedDivergenceTest`.

**Cost:** One more fetch after an election, for a partition without records. A stock leader sends no state, so the follower keeps only that
below its own high watermark.
