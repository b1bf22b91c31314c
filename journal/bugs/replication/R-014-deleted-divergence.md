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

**Open on stock followers:** In a mixed run of the fault harness, an outage outlasted retention. The new Towline leader replaced offset 4,047 and moved its start
to 4,048 before a stock follower fetched. That follower truncated to 4,048, later led, and confirmed the retry of its diverged record with offset 4,047. The record was stored at 4,072.
The fix is on the follower's side, and both alternatives for a leader were rejected above.

**Expected to fail:** `known-bugs/mixed/run stock-follower-keeps-deleted-divergence`. There the confirmed retry is in no log. An all-stock cluster does the same, and without the deletion the retry is stored.
