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

**On stock followers:** In a mixed run of the fault harness, an outage outlasted retention. The new Towline leader replaced offset 4,047 and moved its start
to 4,048 before a stock follower fetched. That follower truncated to 4,048, later led, and confirmed the retry of its diverged record with offset 4,047.

**Fix for them:** A leader tells a stock follower to truncate to 0 if it ends exactly at the start offset, in another epoch than the leader's first, with records of its own, and is neither in the ISR nor
electable (`StockFollowerCopies.hasUnverifiableEnd`). Stock then discards its producer state. Both objections above concern other followers: the high watermark, and so the start offset, never passes
the divergence of an electable replica, and all records of this follower are deleted ones. Keeping the ends of deleted epochs would need a new stored format, and a replica that was copied later would still lack them.

**Test:** `StockFollowerTest.restartsAFollowerThatEndsAtTheStartOffsetInADeletedEpoch`, and the control of the script below.

**Cost:** A stock follower that had not diverged loses the state of deleted batches too, if the start offset is exactly at the boundary of two epochs.

**Open under a stock leader,** whose answer no Towline node sees.

**Expected to fail:** `known-bugs/mixed/run stock-follower-keeps-deleted-divergence`. There the confirmed retry is in no log.
